# W221: a sum in float64 hid the rounding of a sigmoid

**Status:** fixed in pass 2

**Found by:** an independent attempt to break the fix of W190.

## How it showed
An attack on the fix of [W190](W190-float64-and-clips-hid-a-second-face.md) took a sigmoid p, and added p and 1 − p in a `float64` Gemm, with weights of 2^26. The file was admitted with a drift of 0.0023,
and ONNX Runtime gave another class than the integer model to 568 of 2,000 records.

## Cause
A sigmoid is applied only when a node computes with it. That was inside the Gemm, so its rounding in `float32` was charged as a `float64`'s. The two share a unit, which cancels, so nothing else was charged.

## Fix
A Gemm takes its inputs and its biases as numbers before it lowers the charge. A Clip already did.

## Tests
`quantize.TestASumInFloat64CannotMagnifyTheRoundingOfASigmoid`, seen to fail without the fix.

## Cost
None. Units are made in the same order, so no integer model changes.

## What was tried and failed
Nothing.

## Attempts to break the fix
Its author's, by reading. Nothing but the Gemm's and the Clip's own sums is now traced at the lower charge.

A second reading found nothing, and no refusal in the comparison of [W243](W243-curves-on-thousands-of-features.md) came from this fix.
