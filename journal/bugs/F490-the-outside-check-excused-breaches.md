# F490: the outside check excused breaches, or took the product's word

**Status:** fixed

**Found by:** an independent reading of the judge, and a review of `3cb015e8` (K38).

## How it showed
Each of these, planted in a real history, passed.

| promise | what passed | what the judge asks now |
| --- | --- | --- |
| 110 | A second score over fewer records, of a model that its team had bettered | No earlier score of the team beats the model over its widest cohort |
| 61 | A noisy score that merely said its ranking figure was left out | The counts have that much noise, by the judge's own estimate |
| 61 | No AUROC, once the client and the score both said that bins were waived | The team brought none, and the challenge has no sample |
| 64 | Any refusal of a late enrolment as `closed` | The closing time has passed, or a model was saved that the hospital could fetch |
| 20 | Any delay in a scenario that overloads the machine | 60 s, as everywhere |
| 14 | Any cohort within 30 s of any hospital's fault | It is everyone, unless it leaves out a faulty one |
| 16 | A refusal that was due, and ended `unreachable` with a quorum up | The refusal comes |
| 7 | A wait for a hospital that is gone and was never in a sum | A sum covers it, or under K remain |

Promises 7, 14 and 16 were no looser than under version 1. They had these gaps from the start.

## Cause
Each excuse was written to let one right answer through, and named the case by the product's own words.

## Fix
The judge works each case out from the history. `consent.py` also mends its line at once, with no wait (Y7).

## Cost
None to the product. The judge's estimate of noise is rough, so it lets a figure be left out from five sixths of the limit.
What it still cannot see is in [its README](../../tools/outside/README.md#what-it-cannot-see).

## Tests
Each row has a doctored history, in `selftest.py`, `waivers.py` or `governance.py`.
