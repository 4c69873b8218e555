# W271: if a number's range was narrow beside its size, the program's bins left every model without a rank

**Status:** fixed in pass 2

**Found by:** the work on the fix of W250.

## How it showed
It was noted in [W250](W250-a-long-tail-lost-a-good-model-its-place.md). With truths such as 2015 ± 0.4 or 10,000 ± 1, 129 of 432 honest settings had no rank by any error, and were listed last.

## Cause
So that a constant model's bins have distinct edges, predictions were taken to span at least 1% of their size. That was many times the whole grid, so the bins were too wide to trust.

## Fix
That least span is at most the grid's own, unless the grid spans under a two-thousandth of the values, where 32 bits would leave too few edges.

## Tests
`metrics.TestANarrowRangeCostsNoModelItsRank` was seen to fail without the fix. None of the 432 settings is now unranked.

## Cost
Such a model gets other bins than before. A grid that is narrower still has the old ones, and its scores may have no rank; its organiser should subtract a constant.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading chose bins for 9,578 models with one, two or many predictions, constant or not, in and far out of their grids. Those were of sizes from 1e-9 to 1e15,
spanned from 0.01% to all of that, and came from no sample, one value or many. With noise and without, none panicked, and all bins were valid.
Its author chose bins for 3,000 constant and nearly constant models, in and out of grids from 0.016% to 1.6% of their size, and all were valid.
