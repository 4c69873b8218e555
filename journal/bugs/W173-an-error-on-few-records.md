# W173: on few records, chance can take an MAE or an RMSE past its limit

**Status:** open. On up to about 1,500 records, chance puts about one in a hundred of the MAEs and RMSEs of good models from 2% to 3% off.

## How it showed
Of 590 errors of models on real columns, three RMSEs were from 2.1% to 2.3% off, on 600 to 1,500 records. Of 2,088 made-up ones near the point of being left out, 52 were over 2% off, and none over 2.8%.

## Cause
The records' roundings do not cancel on so few, and [the estimate](W105-errors-of-very-good-models.md) allows for under two standard deviations of that.

## Fix
None.

## Tests
`metrics.TestChanceTakesNoErrorOfAFewHundredRecordsPastItsLimit` is expected to fail.

## Cost
None.

## What was tried and failed
Three stricter rules were built and measured. The strictest adds three standard deviations to the estimate. It left out two thirds of those made-up figures, and 416 of the 420 of a model with an R² of 0.86 on up to 1,000 records.
Four of the 683 that it still gave missed the limit.
