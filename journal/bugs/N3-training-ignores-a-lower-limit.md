# N3: training ignores a lowered `max_epsilon`

**Status:** fixed

**Found by:** an independent test of a hospital's node.

## How it showed
With `max_epsilon = 0.5`, a hospital whose training budget was 8 joined a job at 6.

## Cause
The limits were applied only to scored sets, and to a training budget only as it grew.

## Fix
`Listing.Allow` holds every set against the written limits, in the gate and in each survey. `hospital enrol` fails, and takes such a policy off the ledger so that no job waits for it. [The decision](../2027-01-09-one-gate.md) describes the gate.

## Cost
The set joins no job, however small, until its budget is within the limit.

## Tests
`enrolment.TestEveryConsentAndLimitHoldsForEveryKindOfWork` and `enrolment.TestNoJobWaitsForATrainingSetThatIsOverALimit`.

**Upgrade:** A training set whose `epsilon` or `delta` is over a written `max_epsilon` or `max_delta` stops until one of them is changed.
