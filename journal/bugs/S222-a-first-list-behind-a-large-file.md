# S222: a hospital's first list of teams waited for another challenge's large file

**Status:** fixed in pass 4

**Found by:** an independent attempt to break the fix of P272, on real nodes.

## How it showed
Beside a file of 3 million records, the list came 5 to 15 s after the enrolment. An unlisted team joined meanwhile, in 6 of 6 runs, and the hospital then reported for nobody. No record was exposed.

## Cause
A whole survey of the files came between the enrolment and the list.

## Fix
A first enrolment posts its list at once. What remains is [S197](S197-a-team-joins-before-the-list.md).

## Tests
`e2e.TestAFirstListOfTeamsDoesNotWaitForALargeFile`, seen to fail without the fix. The first case was run again, and the team was refused.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes ran the first case again, and the team was refused. But a list that is saved while the enrolment is on its way still waits for a survey of the other files.
With that request delayed by 4 s, beside 2 million records, a team that had just been taken off the list joined 3 s after the enrolment, and its score covered the hospital, in 3 of 3 runs. So it did before this fix, in 2 of 2. Beside a small file it was refused.
