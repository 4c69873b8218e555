# W191: a file with steep curves can be admitted, and differ from its integer model on tight scales

**Status:** fixed in pass 2

**Found by:** a hostile reading.

## How it showed
A hostile reading built a file with one layer of tanhs, on a scale of tenths. It was admitted as provable with a drift of 0.043, and gave another class than its integer model to 49 of 2,000 records. It was the same before W180.
The score is right for the integer model, and no receipt calls the file proved ([W8](W8-the-file-is-not-proved.md)). But promise 130 makes an exception only for deeper networks.

## Cause
An error that feeds a curve counts by how far it shifts the place where the curve rises, as if records were spread evenly. They lie on a grid, and a file can put a rise on each of several of its points.

## Fix
A curve with no curve or ReLU before it is charged its true slope, unless features on scales of over 256 steps spread its sum. It is then charged four times its mean slope, plus its true slope for 256 times
the records that can share one value of the sum. That last part is what tells the files apart: an honest curve on the default scale rises over many steps of the grid, or on very few of its points.
Tanh, Sigmoid, Clip and GELU all go that way. A pair of ReLUs was always charged in full. Comparisons had the same fault: see [W220](W220-many-comparisons-in-doubt.md).

Curves further in are charged as before, as part of the estimate for deeper networks.

## Tests
`quantize.TestASteepFunctionCannotMagnifyAnErrorAtSomeValuesOfAFeature` was seen to fail without the fix for Tanh, Sigmoid and Clip. `quantize.TestAnHonestLayerOfCurvesOnWideScalesIsProved` holds the other side.

**Tests that changed.** The first has lost its mark, and builds the same file with three more kinds of rise.

## Cost
No integer model changes, and no charge is lower than before. The entries of `make provable` have the same verdicts. Untrained layers of 100 curves on 1,000 features of the default scale had drifts of 0.003 to 0.005,
and now have 0.016 to 0.042, where 0.0625 is allowed. So one on a few thousand such features may now be refused: see [W243](W243-curves-on-thousands-of-features.md).

## What was tried and failed
Every curve was charged its true slope over all of the scales. That refuses both jointly trained networks of `export.TestAModelThatWasTrainedWithNoiseCanBeProved`, at 0.26 and 1.9.
Allowing for 1,024 times the mean slope along one feature took an ordinary sigmoid network from 0.0008 to 0.03.

## Attempts to break the fix
Its author's files were built with 1 to 256 rises, eight sizes of error, three slopes and two heights, for each kind of rise, on scales with 1, 2, 3 and 5 decimals. Of those that were admitted,
the worst gave another class to 190 of 4,000 records before the fix, and to 1 after it.

Two limits that [the reference](../../docs/reference/models.md#the-file-and-its-integer-model) states still stand. A ReLU before the curves makes the network a deeper one. And real records may fill only a narrow part of wide scales.

A second attack found that honest networks on thousands of features are now refused ([W243](W243-curves-on-thousands-of-features.md)), and that a huge score for a few records
loosens the limit of drift ([W242](W242-a-huge-score-hides-drift.md)). It found the changed test as strict as before: its Tanh case builds the same file.
