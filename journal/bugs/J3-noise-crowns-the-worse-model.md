# J3: with noise, sensitivity at a specificity is shown only when it is far too high

**Status:** fixed

**Found by:** an independent test of noise.

## How it showed
A rule with a sensitivity of 0.567 was shown as 0.85 ± 0.03 in six tries of 20, and left out in the rest. It outranked one with 0.702.

## Cause
The true operating point lay in a steep bin. When noise carried it into the flat one beside that, the figure was too high and its slope small. Nothing asked whether the point could be in another bin.

## Fix
In version 3, the figure's deviation is the most that it moves for each deviation of noise within four of them, on [either side of any corner](../2027-01-09-ranges.md). That decides whether it is shown, and its `rank_bound`.
In the case that was found, neither team's figure is now given: the noise in one bin is over half of the negative records that are allowed.

## Cost
As for [J1](J1-a-partial-auroc-is-sure-and-wrong.md).

## Tests
`score.TestTheBestOfManyTriesGainsNothingFromACornerOfTheCurve` fails with `-figures 2`, where 20 tries of 160 are ranked above the truth.
