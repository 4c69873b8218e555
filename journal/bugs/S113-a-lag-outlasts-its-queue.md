# S113: a hospital that had caught up was left out after half of its stall time

**Status:** fixed in pass 2

**Found by:** a hostile reading of the ledger's rules.

## How it showed
In a hostile reading of the pace. An honest hospital took 44 s over each of seven submissions, and was in every score. An hour later it was left out of the next after 31.5 s.

## Cause
While a hospital lags, a report takes only a quarter of the stall time off its timer ([S3](S3-one-hospital-sets-the-pace.md)). What was left after the last one stayed, though nothing was owed.

## Fix
After a report or a claim, the timer is cut to the age of the oldest tally that is still due, as it was already when a hospital is excused.

## Tests
`ledger.TestAHospitalThatHasCaughtUpHasItsWholeStallTimeAgain`, seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading, the cut does nothing while a hospital lags, since what is due is then five stall times old, and it ends no stall. The tests of S3 and [S31](S31-pace-set-by-claims.md) pass unchanged, and the random liar of [S112](S112-one-model-ends-the-wait-for-overruns.md) ran with it.

An independent review found nothing, by reading. A report that passes over an old tally cannot cut the timer below that tally's age, which is over a stall time. A widened tally keeps its first time, so it cuts nothing.
The cut uses only the block's time and the state. The [worlds in which claims stay open](../2027-01-05-rules-again.md#a-fourth-reading) ran with it.
