# W56: a rare wild prediction of a number does not show in its error

**Status:** open. In a challenge with noise, with under 32 bins, or in bins that the team supplied, a model of a number that now and then predicts far outside its usual range is scored as if those predictions were clipped, so RMSE and R² can be far too good, with no warning.

## How it showed
One prediction in 5,000 was twenty times too large. RMSE was 10.1 (10.0 to 10.2) for a true 37.7, and MAE 8.04 for 8.51.

## Cause
An outer bin has no far edge, and its records count at the value that stands for it. The table is the same whether they lie just past its edge or anywhere beyond.

## Fix
In part: for exact counts and 32 bins or more, as by default. `binning.Choose` keeps three spare bins at either end. A record in the outermost leaves every error out, with the reason, and
the score has no rank. The other two have both edges, so their worst case widens the interval, or leaves the figure out if it is over 4%. A mean over several targets is left out with any of its parts.
A model whose error would be left out on the sample itself is stopped.

## Tests
`metrics.TestWildPredictionsSpoilNoErrorWithExactCounts` was seen to fail without the spare bins. `binning.TestSpareBinsAreValidAndHoldNoneOfTheSample` tries extreme ranges.
`metrics.TestARareWildPredictionShowsInRMSE` is still expected to fail, now only in the table of 16 bins.

## Cost
Six bins of 64. On the 24 real models of `make test-outcomes`, MAE and RMSE are all still given, and within 0.9%. The bound on what misreported records could move is wider, since the bins reach further.
One record that a hospital misreports into an outermost bin, and that no proof samples, takes a score's errors and its rank away.

## What was tried and failed
With two spare bins at either end, a linear model of kappa in the flchain table lost its RMSE to one ordinary record, so the inner one was split.
A limit of 4% of the error alone left out that of a near-perfect model, so it is now at least 2% of the baseline.
With noise no bin can help: one record can move RMSE without bound, and the noise is there to hide one record. What is left is to define the errors there as those of the clipped model, and to name them so.
