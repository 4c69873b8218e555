# W191: a file with steep curves can be admitted, and differ from its integer model on tight scales

**Status:** open. A file that is built for it, with one layer of very steep curves, can pass the limits of drift and still differ from its integer model at chosen values of a feature.

## How it showed
A hostile reading built a file with one layer of tanhs, on a scale of tenths. It was admitted as provable with a drift of 0.043, and gave another class than its integer model to 49 of 2,000 records. It was the same before W180.
The score is right for the integer model, and no receipt calls the file proved ([W8](W8-the-file-is-not-proved.md)). But promise 130 makes an exception only for deeper networks.

## Cause
An error that feeds a curve counts by how far it shifts the place where the curve rises, as if records were spread evenly. They lie on a grid, and a file can put a rise on each of several of its points.

## Fix
None.

## Tests
`quantize.TestASteepFunctionCannotMagnifyAnErrorAtSomeValuesOfAFeature`, which is marked as expected to fail.

## Cost
None.

## What was tried and failed
Every curve was charged its true slope over all of the scales. That refuses the file, and the usual entries that `make test` tries stay proved. But it refuses both jointly trained networks of
`export.TestAModelThatWasTrainedWithNoiseCanBeProved` on the default scale, at 0.26 and 1.9 where 0.0625 is allowed. Sparing Clips was not tried, since a steep Clip is a curve like any other.
