# S33: a hospital with nearly 75% of a final can stall a later final on the same records

**Status:** open. If a challenge reuses the records of a final that is sealed already, and one hospital held nearly 75% of that final, the later final waits until that hospital reports or K new ones enrol.

## How it showed
One hospital of 41 held 75%, reported on the first final, and not on the later one. That never had a cohort, against promise 65.

## Cause
The first final's cohort becomes the first cell, and was not held to the rule of [S2](S2-one-hospital-ends-a-challenge.md) that such a cell can be split without its largest hospital.

## Fix
In part. A first final whose records are shared by the time of its seal is held to that rule.

## Tests
`ledger.AHospitalJustWithinTheLimitCannotStallALaterFinal`, seen to fail first. `AHospitalJustWithinTheLimitCannotStallAFinalThatIsAdmittedAfterwards` is expected to fail.

## Cost
Such a first final leaves out a very large hospital that it would have had.

## What was tried and failed
Once the first final is published, any sum without that hospital would expose it. To hold every final to the rule would end the bug, but would cost finals
that nobody reuses most of their records, so it was not built.
