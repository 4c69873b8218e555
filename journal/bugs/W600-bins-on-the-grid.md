# W600: bins on the grid flatter a clipped error

**Status:** fixed.

**Found by:** an independent check of the step model's figures.

## How it showed
With noise, a number's error is not counted directly. It comes from a table whose truths are rounded to a grid. A team that gives its bins the grid's own values
hides that rounding. In 24 by 16 cells, that lowered a clipped MAE by 0.5% at an R² of 0.5, and by 10% at 0.99, while the real error rose
([figures](../2027-01-08-step-model-review.md)). The figure is still the exported model's against the rounded truths, and its enclosure holds the real error.
The same goes for new scores in a challenge of version 1, which has no table of errors.

## Fix
Each record's clipped error is [summed](../2027-01-08-summed-losses.md) as one noised count, from the proved table of errors. No bin bears on it, and no new challenge can have a number without that table.
Ranking by the enclosure's worse end would have given the same order. Spreading each truth over its row is a guess, which is wrong for whole days.

A challenge that was admitted under version 1 keeps its tables, and its hospitals enrolled only the truths on the grid. So its figure is defined there, as a time's is: every step model's values are rounded to the grid,
in the formulas and in the export. The two models of the test are then one model. The figure is not the error against exact truths, and only its enclosure bounds that.

The client cuts midway between the grid's values. On normal truths in 24 by 16 cells, the best steps that a team could choose, knowing the test records, beat those by 0.2% up to an R² of 0.92, and by 1.5% at 0.99.
Moving quantiles to the nearest midpoints was about 4% worse than that at 0.99.

## Tests
`challenge.TestMovingBinsOntoTheGridDoesNotFlatterAClippedError`, `challenge.TestSummedErrorsAreCoveredAtAnyNoise`, and on real nodes `python/tests/test_losses.py`.
`metrics.TestMovingBinsOntoTheGridFlattersNoErrorInAChallengeOfVersion1` failed before the rounding, and `metrics.TestFittedBinsLeaveLittleToGainOnAGridOfVersion1` measures the cuts.

## In version 3
Such an MAE could still be 18% below the real one, outside its interval. The interval of each error now allows for every truth lying at the worse end of its row. The figure stays that on the grid: leaving it out would take the ranks of the best models alone.
From version 4 on, such a figure is [left out](../2027-01-10-one-hospital-widens-the-noise.md).
`score.TestEveryIntervalThatIsShownCovers` holds it to the exact truths, and fails with `-figures 2`.
