# R72: a backlog of circuits under 64 MiB was held outside a member's budget

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of R60.

## How it showed
[R60](R60-deep-forests-outside-the-budget.md) left it. With one report waiting on each of a team's twenty forests of 60 MiB, the checks held 1,201 MiB. No such backlog was run against a member's process.

## Cause
Each model had a bound, and their sum had none. A check holds its model whatever the cache lets go.

## Fix
Checks outside the large room hold 256 MiB of models at most, apart from those of under 256 KiB. A tally whose model does not fit is checked in the large room from then on.
Those 256 MiB are charged only while the cache has them: see [R73](R73-thousands-of-hospitals-beside-a-large-admission.md).

## Tests
`tallies.TestABacklogOfSmallerForestsHoldsOnlySoMuchOutsideTheLargeRoom` was seen to fail without the fix. The test of R60 shares its forest with it, and is otherwise as it was.

## Cost
In a backlog of large forests, some tallies are checked one at a time, and wait for large admissions. That was not timed.

## What was tried and failed
Nothing.

## Attempts to break the fix
A test showed that one team could send another's small model to the large room: [R81](R81-one-backlog-sends-others-to-the-large-room.md).
A reading found no deadlock: a check that holds a model never waits for that room, and one that is in the room waits for no lane.
