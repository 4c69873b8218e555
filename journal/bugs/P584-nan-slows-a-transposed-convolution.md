# P584: one NaN slows a transposed convolution

**Status:** fixed.

**Found by:** timing each admitted operator on random shapes, with seven kinds of value.

## How it showed
On a signal or a volume, with windows that overlap, the runtime took 6 to 16 times as long if the input had NaN or infinities. That was up to twice the cost, where a slot allows 1.5.
The operator counted as steady, so nothing was padded. A model can make a NaN on the patients that it looks for, so a hospital's time would show how many it has.
In a small 3-D U-Net, one such voxel added about a third to a patient's time. Images, and kernels that equal their strides, showed nothing.

## Fix
Such a node is uneven, and twice as much is charged for adding up its products. That U-Net is now padded to about 520 ms for a scan of 4 × 96³, from 280 to 400, at a load of over 200.
A network that doubles its sides with a kernel of 2 pays nothing.
On a volume, the node has since been [kept off the slow path](../2027-01-08-measured-padding.md) instead.

## Tests
`model.TestAnOverlappingTransposedConvolutionIsUnevenOrKeptFinite` fails without it.
