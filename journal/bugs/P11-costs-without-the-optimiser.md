# P11: products with a vector, convolutions and pools took up to 29 times their cost

**Status:** fixed in pass 1

**Found by:** a timing of random graphs against their costs.

## How it showed
With the optimiser off ([P1](P1-one-record-changes-others.md)), random graphs were timed against their costs. Pools took up to 29 times theirs, a product with a vector 25 times, and convolutions 11 times.
Such a model overruns, and can use the claims as a signal.

## Cause
The costs assumed the optimiser's layout of images. And the runtime multiplies each row by a vector in a call of its own.

## Fix
Each row of a convolution or a pool is charged, as is each row of a product with a vector, and the root in a Normalizer with `L2`. Pools lose their discount for 16 channels.

## Tests
`sandbox.TestRandomGraphsKeepToTheirCosts`, in `make test-timed`, was seen to fail without the fix. With it, and before the change to Normalizer, the worst of 9,000 graphs took 2.2 times its cost on a busy machine.
An overrun begins at three times. The graphs' values are not chosen to be slow.

Tests that changed: `model.TestCostsAreFrozen` has 64,595 for its convolutional network, where it had 39,438.

## Cost
A hospital takes each model's full cost, so small convolutional networks take about 1.8 times as long, and ResNet-18 1.14 times. One that was near the limit is now refused.

## What was tried and failed
Nothing.

## Attempts to break the fix
About 4,800 graphs of one operator were timed, from 45 operators. They had up to five axes, kernels of up to 300 with dilation and groups, and denormal, huge and NaN values. That found [P82](P82-sums-over-a-middle-axis.md).
No pool took over 1.1 times its cost. The worst convolution, product and `ReduceL2` took about 4 times theirs, on a machine so busy that a plain `Add` took 3.2 times. They were not timed on an idle one.
The frozen cost that changed was read against its earlier text, and is as strict.
