# R81: one team's backlog sent other teams' small circuits to the large room

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of R72.

## How it showed
An attempt to break [R72](R72-a-backlog-of-smaller-circuits.md)'s fix had a report wait on each of 17 forests of one team. Another team's model of 1.3 MiB was then checked in the large room,
for the rest of its tally, where it waits for the first team's other forests and for large admissions.

## Cause
One team could fill all 256 MiB that checks may hold outside that room.

## Fix
One team's models hold 192 MiB of it at most, which leaves room for any model of another's.

## Tests
`tallies.TestOneTeamsBacklogSendsNoOtherTeamsModelToTheLargeRoom` was seen to fail without the fix.

## Cost
A team's own backlog goes to the large room sooner. The backlogs of two teams together can still send a third's model there, which delays it.

## What was tried and failed
Nothing.

## Attempts to break the fix
A reading found no way to charge one team and credit another: each admission makes its own model, and a team's name is the same in every challenge. The model that a check holds has 64 MiB at most, so it fits in what one team leaves.
A model that the cache lets go while a check holds it is compiled again, and both copies count, as both are in memory. That can only send the same team's tally to the large room sooner.
