# F260: a constant gets a clipped R² of 0.28, and wins

**Status:** fixed

**Found by:** an independent test of version 3's figures.

**Upgrade:** In version 3, `clipped_r2` and the baselines of the clipped errors go by the best constant under the clip. On skewed truths, `clipped_r2` is lower than in version 2.

## How it showed
On skewed stays with errors clipped at a week, a model that always said 3.5 came first, above a line that gave such models 0.

## Cause
The baselines were the clipped errors of the mean and of the median. Under a clip, the best constant gives up on the tail, and lies nearer the mode.

## Fix
Version 3 takes the least over all constants on the table's truths, for R², RMSE and MAE, and so for the test of whether a noisy score beats them.

## Cost
Each reading of the variance tries two constants for every row. With noise, a constant can still be above 0 by that noise.

## Tests
`score.TestNoConstantBeatsTheBaselineOfClippedErrors`. The true clipped R² of `score.TestEveryIntervalThatIsShownCovers` had the same mistake, and now searches the constants on the patients.
