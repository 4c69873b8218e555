# W223: a comparison of a sigmoid with a risk near 1 was admitted, though rounding decided it

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W220.

## How it showed
An attack on the fix of [W220](W220-many-comparisons-in-doubt.md) compared a sigmoid with 0.9989, and kept its logit 0.00001 above the threshold's for most records. The file was admitted with a drift of 0.000006,
and ONNX Runtime gave another class than the integer model to 1,579 of 2,000 records. The fault is older than that fix.

## Cause
Such a comparison is made on the logit, which was charged for what a `float32` probability hides near one half. Near 0 or 1 the sigmoid is up to 250 times flatter, and hides that much more.

## Fix
The threshold's logit is charged 4·2^−24 over the sigmoid's slope there. On two million logits from −7 to 7, the runtime's Sigmoid was off by at most 2.4·2^−24, and its Softmax by 1.5·2^−24.

## Tests
`quantize.TestASigmoidNearOneCannotFlipAComparisonForMostRecords`, seen to fail without the fix.

## Cost
A label that compares a risk with a threshold has up to 0.0003 more drift in its logit. No integer model changes.

## What was tried and failed
Nothing.

## Attempts to break the fix
Its author's, by reading. A sigmoid that is compared with anything else is applied, and its comparison is then refused, or charged the table's error if it is the label.

A second reading found nothing, and no refusal in the comparison of [W243](W243-curves-on-thousands-of-features.md) came from this fix.
