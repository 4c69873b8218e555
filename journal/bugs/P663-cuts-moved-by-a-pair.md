# P663: `--refit` takes a pair's table for a histogram of risk

**Status:** fixed.

**Found by:** reading who else uses a score's histogram.

## How it showed
`submit --refit` with the number of a pair was not refused. It would move the cuts by counts of two models' classes, and so spend a submission on bins that fit nothing.

## Fix
It is refused.

## Tests
`e2e.TestAPairIsComparedInEachSubgroupAndNeverGoesToTheFinal`.
