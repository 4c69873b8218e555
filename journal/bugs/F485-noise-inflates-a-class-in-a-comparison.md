# F485: a comparison on a small class was shown mostly when noise had shrunk it

**Status:** fixed

**Found by:** the search of [F483](F483-a-figure-loses-its-range-beside-other-tables.md).

## How it showed
With a rare class, 42 of 156 intervals of one model's balanced accuracy missed. A large difference between two models missed in 20 of 30.

## Cause
A class is compared only if its records stand ten deviations above none. Near that limit, the draws that pass have added records on which each model is right half the time. No interval allowed for that limit.

## Fix
The noise of a difference, and of each model's figure, goes by Fieller's range, and its allowance grows by up to four fifths as the records fall from twenty deviations to ten.

## Cost
Such intervals are up to about twice as wide. The same differences are shown.

## Tests
`metrics.TestAComparisonCoversThoughNoiseInflatesAClass` failed without the fix, for the difference.
