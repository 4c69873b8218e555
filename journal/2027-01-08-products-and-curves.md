# Splines, interactions, logarithms and isotonic calibration

## The problem

Clinical models often use these, and none could be proved. skl2onnx cannot convert a `SplineTransformer` or `np.log1p`. It writes an isotonic curve as a look-up of the nearest threshold, where scikit-learn interpolates.

## The choice

| | how | not chosen |
| --- | --- | --- |
| an interaction | One new kind of layer, which multiplies two numbers: a gate and a constraint | A difference of two squares from a table. Its 256 pieces cannot cover a scale of ±8,000 for values near 1 |
| a logarithm or a root | A table for each feature, with cuts on that feature's own integers | One table for all, which would spend most pieces where no value is |
| a spline | For each interval, powers of a value that is clipped to it. All lie between 0 and 1, so it is exact to rounding | A table for each basis function, at 300 bits each |
| an isotonic curve | A sum of clipped ramps, which keeps its plateaus exactly flat | Following skl2onnx's file, which is not the model |

## What failed

The default scale lets a standardised feature reach 2^14, so a product can be 2^28 times its usual size, and a sum has 52 bits.

- **The same bits for every product.** With squares scaled afterwards, the weight of a heart rate's square kept about one bit by our count, and 16 of 4,000 records changed class. Each product now keeps bits by its share of the sum that reads it. The test allows 4.
- **Rounding the weight that shortens a table's value.** With 50 bits in the value it had two, and a square root moved records past 4.6% of the others. That weight now goes into the step.
- **Lowering an isotonic curve by a factor,** so that a plateau at one half goes to the first class as in scikit-learn. A risk of 1 then failed the check against the library. The odds are lowered instead.
- **Three factors on the default scales** have no bits left. That is refused with the reason, since a team without a sample would not find out.

Isotonic calibration of three or more classes divides by a sum, and is still not proved. Nor is a file that skl2onnx wrote for an isotonic curve without the Python package.
