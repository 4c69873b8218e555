# W55: intervals missed when the bins came from a sample unlike the records

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fixes of W5 and W30.

## How it showed
With bins from a shifted sample, the Brier score was 0.1246 (0.1245 to 0.1247) for a true 0.0196. With bins from 20 records, average precision was 0.645 (0.636 to 0.654) for 0.767.
A perfect model of costs had an RMSE of 3,558 (533 to 6,303), and a perfect model of doses a mean error of 0.33 (0.16 to 0.51), both in bins that fitted.

## Cause
W30's estimate of blur left the Brier score out, judged average precision by what AUROC leaves open, and took a number's records to lie evenly in each cell.

## Fix
In `metrics/blur.go`, the Brier score allows for each bin's risk lying elsewhere in it, and average precision for the order within each bin.
A number's interval takes the worst case of every cell once rounding makes up a quarter of the squared error, or an outer bin is crowded. Otherwise it takes the best case of the outer bins.

## Tests
`metrics.TestIntervalsHoldInBinsThatDoNotFit` and `TestIntervalsHoldOnOddNumbers` were seen to fail. `TestAnOrdinaryScoreIsNotCalledBlurred` guards against the opposite fault.

## Cost
A model of a number that is finer than its table gets a very wide interval: with noise, from an R² of about 0.95.
Where no worst case is taken the widening is still an estimate, and its factors were chosen on the populations of these tests.

## What was tried and failed
A wider allowance for average precision took its coverage past the 97% that `score.TestErrorAndCoverageAtFullSize` allows.

## Attempts to break the fix
Tables were run in bins from shifted, narrowed and widened samples, with reversed and miscalibrated models, and on subgroups in the bins of the whole. All 424 intervals of a number held.
Those of the C-index did not, nor a few for risks: see [W81](W81-c-index-in-bins-that-do-not-fit.md).
