# W600: bins on the grid flatter a clipped error

**Status:** open.

**Found by:** an independent check of the step model's figures.

## How it showed
With noise, a number's error is not counted directly. It comes from a table whose truths are rounded to a grid. A team that gives its bins the grid's own values
hides that rounding. In 24 by 16 cells, that lowered a clipped MAE by 0.5% at an R² of 0.5, and by 10% at 0.99, while the real error rose
([figures](../2027-01-08-step-model-review.md)). The figure is still the exported model's against the rounded truths, and its enclosure holds the real error.
The same goes for new scores in a challenge of version 1, which has no table of errors.

## Fix
None yet. Ranking by the enclosure's worse end gives the same order. Spreading each truth over its row is a guess, which is wrong for whole days.
The cure is to sum each record's bounded error as one noised count.

## Tests
`metrics.TestMovingBinsOntoTheGridDoesNotFlatterAClippedError` is marked, and was seen to fail.
