# F272: a large run in one challenge has a healthy hospital left out of another

**Status:** open. Where a hospital runs slow or large models for several challenges, a backlog in one that outlasts its `stall` can have it left out of such a model's score in another.

**Found by:** an independent attempt to break the fix of [H3](H3-a-long-run-drops-a-hospital-elsewhere.md).

## How it showed
A model of 38 MB ran for minutes at one hospital. Another of that size, in a second challenge, was scored over five hospitals of ten, in three runs of three.

## Cause
Large runs have one place for all panels, since each can take most of a hospital's memory. So do long runs.

## Fix
In part. Under rules 3, a lease on an unproved score stands still while the hospital owes another, not much newer, in a challenge with a longer stall time. That lasts until the waiting score is as old as that stall time, so it covers any one run. Silence still counts.

With no such end, one hospital could hold a challenge for as long as its backlog in another. A place for each panel would pass the bound on memory, and for long runs it caused [F273](F273-two-long-runs-drop-a-hospital.md).

## Cost
A hospital that gives signs of life, and owes such a run, can hold another challenge's unproved scores for that run's stall time.

## Tests
`ledger.TestARunThatAnotherChallengeAllowsCostsNoHospitalItsPlaceInAScore` was seen to fail. `ledger.TestABacklogOfAnotherChallengesRunsCostsNoHospitalItsPlaceInAScore` is marked. It replaces a test of the scheduler, which showed the wait and not the narrow score.
