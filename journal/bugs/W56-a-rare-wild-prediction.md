# W56: a rare wild prediction of a number does not show in its error

**Status:** open. If a model of a number now and then predicts far outside the range that it had on the sample, it is scored as if those predictions were clipped, so RMSE and R² can be far too good, with no warning.

## How it showed
One prediction in 5,000 was twenty times too large. RMSE was 10.1 (10.0 to 10.2) for a true 37.7, and MAE 8.04 for 8.51.

## Cause
An outer bin has no far edge, and its records count at the value that stands for it. The table is the same whether they lie just past its edge or anywhere beyond.

## Fix
None. A team that clips its predictions to the range of its sample has the model that was scored.

## Tests
`metrics.TestARareWildPredictionShowsInRMSE` is expected to fail.

## Cost
None.

## What was tried and failed
The worst case of W55 cannot help, since it ends where the grid does. Not yet tried: an outer bin that begins at the grid's end,
with the errors left out if it holds any record. With noise, a few records in it could not be seen.
