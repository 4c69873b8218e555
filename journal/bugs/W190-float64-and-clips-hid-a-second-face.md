# W190: the fix of W180 let through files that differ from their integer models

**Status:** fixed in pass 2

**Found by:** a hostile reading.

## How it showed
A hostile reading built four files on tight scales, all refused before [W180](W180-a-trained-model-is-refused.md), and all admitted as provable after it. ONNX Runtime gave another class than the integer model to:

| the file | records, of 2,000 |
| --- | --- |
| Clips whose bounds are neighbouring `float32`s, at values of a feature | 141 |
| steep tanhs of `float64` sums, at the same values | 141 |
| a comparison of a `float64` sum that is all but 0 | 1,515 |
| the same with 801 terms, cast to `float32` | 1,515 |

## Cause
The charges that W180 took away had stood for two other errors. One is a feature's own rounding at the place where a steep function rises, which only the charge for the constant there showed at the origin.
The other is the rounding of a compared sum's weights in the integer model, which was never counted, and had always been the smaller error.

## Fix
A `float64` Gemm is charged less only if nothing but casts to `float32` reads it, and a Clip only if 0 is within its bounds. Trained models are of that kind. Whether rounding could decide a comparison now counts the integer model's rounding too.

## Tests
`quantize.TestASteepFunctionCannotTellAFeatureFromItsFloat32`, `quantize.TestRoundedWeightsCannotFlipAComparisonForMostRecords` and `quantize.TestManyRoundedWeightsCannotFlipAComparisonForMostRecords` were seen to fail without the fix, and to pass before W180.

## Cost
Other uses of `float64` and of Clip are charged about as they were before W180. No integer model changes. The usual entries that `make test` tries are still proved, and so are those of `make provable`, which was run later.

## What was tried and failed
Nothing. What the search found that is older than W180 is [W191](W191-a-steep-curve-magnifies-rounding.md).

## Attempts to break the fix
A later hostile reading broke the smaller charge for a Gemm with a sigmoid: see [W221](W221-a-sigmoid-in-a-float64-sum.md). It also broke the check of comparisons, with many that are each in doubt at one value:
see [W220](W220-many-comparisons-in-doubt.md). It read through Clips with tiny or far bounds, a Gemm that is an output, constants that come from tests, and casts either way, and saw no gap in those.

Before that, its author tried. Of 20,000 random files with `float64` sums, casts, odd Clips and factors from 2^−130 to 2^110, five with a drift under 0.0001 of their spread had risks off by over 0.02 on more than 2% of the records, and none does now.
One more still does, and was refused before W180. Its drift is 0.058, which is within the limit.
