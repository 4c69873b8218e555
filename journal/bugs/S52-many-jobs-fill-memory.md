# S52: many training jobs at once could fill every member's memory

**Status:** fixed

**Found by:** a hostile reading of the fix of P8.

## How it showed
A hostile reading of the fix for [P8](P8-training-noise.md) found it, by arithmetic. A member holds 6.4 MB for a round of 2,000 parameters at 40 hospitals, where it held 0.6 MB.
If 300 teams each started such a job, and the rounds waited for a hospital, that was 1.9 GB.

## Cause
Each hospital's noise is kept until the coin is known, and only the number of teams bounded the jobs.

## Fix
The rules refuse a job that would take all running jobs past 128 MiB of that. A job that runs alone is not held to it.

## Tests
`ledger.TestRunningJobsAreLimitedInSizeTogether`, seen to fail without the fix. It checks the rule, and measures no memory.

## Cost
At 40 hospitals, 20 jobs of 2,000 parameters can run at once, or 127 of 330. That many teams could keep others' jobs out, until hospitals take them off their policies or members revoke them.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading and arithmetic only. A team runs one job of at most 2,000 parameters, so at 40 hospitals it holds a twentieth of the room. It could keep out another job of that size
only with over 500 hospitals, and all jobs only with over 1,000, for as long as its own runs.

## The same teams took the room again
Among 60 hospitals, 14 jobs of 1,999 parameters filled the room. Each of their teams then stopped its job and sent another in the same block, and a fifteenth team was refused all 14 times, since a refused job keeps no place.

Under rules 3 a team must leave as much room as its earlier jobs of that day took, up to half of all. So what one frees goes to a team that has had less. A queue was not chosen: a job that waited in it would hold its hospitals' budget.
The cost is that a team's later job can be refused while the room is over half full. A job that is running still keeps its room until it ends.

`ledger.TestAFewTeamsJobsKeepNoOtherTeamOut` was seen to fail without the fix.
