# J4: a comparison shows figures that noise has swamped

**Status:** fixed

**Found by:** an independent test of noise.

**Upgrade:** In a comparison of version 3, `first` and `second` are null where noise swamps them.

## How it showed
With a σ of 160 on 5,000 records, 16 comparisons gave a Brier score of 0.060 as anything from 0.000 to 0.115, with no interval and no warning.

## Cause
A comparison asked only that its records stand out from their noise, and never applied a score's limits to either model's figure.

## Fix
In version 3 it applies them, says why in `left_out` and `warning`, and gives each model's figure an interval. The difference stays, since its interval covers.
A difference of AUROCs covered only 86% with five positive records, so DeLong's variance gains 2/n³ for each class of n.

## Cost
Fewer figures, and the new intervals are cautious.

## Tests
`score.TestAComparisonLeavesOutWhatAScoreWould` fails with `-figures 2`. `score.TestEveryIntervalThatIsShownCovers` holds the intervals.
