# W220: a file with many comparisons of sums was admitted, and differed from its integer model

**Status:** fixed in pass 2

**Found by:** the author of the fix of W191.

## How it showed
A search for more of [W191](W191-a-steep-curve-magnifies-rounding.md)'s kind built a file with no hidden layer, on a scale of tenths. Each of its thresholds lay between a number of tenths and that number's `float32`.
It was admitted with a drift of 0.0002, and ONNX Runtime gave another class than the integer model to 460 of 2,000 records. Trees did the same as Greater.

## Cause
A comparison was refused only if it was in doubt, by itself, at most of 32 fixed records. Trees were not checked at all. The drift took records to be spread evenly, and not to lie on a grid.

## Fix
If a model compares sums, admission draws 4,096 records from the grid, by the hash of the integer model's layers. For each, it adds up how far the comparisons that are in doubt could move a score,
as a share of that score's spread, and at most 1. The root mean square of that may be 1/16. The draw counts as work, and a model that is too large for it gets no second try.

## Tests
`quantize.TestManyComparisonsCannotEachFlipAtOneValueOfAFeature`, seen to fail without the fix in both forms.

## Cost
A forest behind a PCA takes about 80 ms to convert, where it took 10. The twelve conversions of such forests in `make provable` reach 0.018 at most, where 0.0625 is allowed. Models that compare only features pay nothing.
A model that compares a sum with a value that it often takes, such as a count with 2, is now refused even if its arithmetic happens to be exact. The refusal says to move the threshold.

## What was tried and failed
Refusing a model if over 1 in 128 records could be moved by 1/16 refused an honest forest, since by chance some tree or other is in doubt for a few records in 100.

## Attempts to break the fix
In its author's search for W191, the worst admitted file of comparisons gave another class to 370 of 4,000 records before the fix, and to 18 after it. That is what the limit leaves:
a few records in 1,000, as at one value of a feature that has 161. A team can try files until the draw is kind to one, which gains little with so many records.
The check is only as good as each comparison's doubt, and one of those was too small: see [W223](W223-a-sigmoid-near-one.md).

A second attack got the same file admitted with a huge score for a few records ([W242](W242-a-huge-score-hides-drift.md)), and found one honest tree refused ([W244](W244-a-tree-on-a-sum-with-a-year.md)).
The draw uses whole numbers and no map, and the code for arm64 fuses none of its products. Of the files that reached it, the slowest had 100 comparisons of 1,000 features, and took 0.7 s of a core and 97 MB.
By a Poisson estimate, a file with three times the allowed records in doubt, about 1 in 85, passes one draw in ten million.
