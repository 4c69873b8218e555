# W30: the intervals of times, numbers and AUROC left out what their tables blur

**Status:** fixed in pass 1

**Found by:** not recorded.

## How it showed
MAE was off by 2.3% at an R² of 0.97, and by 23% in the smaller table that goes with noise, with an interval far narrower than that. A nearly perfect model had 1.01 for a true 0.16.
On 200,000 records the C-index was off by up to 0.009, and `mean_error` by a quarter of a unit, since truths half way between two values of the grid all round one way.

## Cause
An interval was that of the table's figure, and not of the model's.

## Fix
`metrics/blur.go` widens each interval by a generous estimate of the rounding, from the table itself. A figure that this could move by over 0.02, or an error by over 4%, is named in the score's warning.
The rule of W1 holds for times, numbers and means too. The trial warns from a gap of 2% in MAE.

## Tests
`metrics.TestIntervalsHoldTheExactFigures` has 20 populations in both sizes of table, and was seen to fail with the widening taken out.

Tests that changed: `metrics.TestCoverage`, `TestCoverageOfTimesAndNumbers` and `TestCoverageOfAMeanOverLabels` hold an interval against the table's own figure, from both sides.
They keep their limits, and take the interval before it is widened. `score.TestErrorAndCoverageAtFullSize` holds AUROC's interval against the exact AUROC.

## Cost
Wider intervals. The widening is an estimate, and `bins_could_hide` is still the only worst case.

## What was tried and failed
Leaving a blurred figure out would unrank the best models, and put the worst first. Subtracting the rounding would let a team gain by claiming wide bins.

## Attempts to break the fix
A hostile reading tried nine odd kinds of number, at four sizes of error and with a shifted sample. Intervals often missed, for near-perfect models most of all: W55 mends that, and W56 the rest.
Such a model's error is still given and ranked, and can be several times too large, but its interval is now the worst case of its table.
The three tests that take the interval before it is widened are as strict, since widening can only add to coverage. `TestErrorAndCoverageAtFullSize` keeps its limits, and lost only the case that is now refused.
