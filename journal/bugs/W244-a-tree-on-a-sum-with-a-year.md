# W244: an honest tree behind a PCA can be refused a proof on tight scales

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W220.

## How it showed
In the comparison of [W243](W243-curves-on-thousands-of-features.md), a decision tree behind a one-hot encoder, a scaler and a PCA was refused on the tight scales of one table, by the check of [W220](W220-many-comparisons-in-doubt.md).
It had given every record the same class as its file. It is proved on wider scales, and the forests and boosted trees behind a PCA all kept their verdicts.

## Cause
A sum's rounding is bounded by the size of its terms before a scaler's centre is taken off. So a year puts a wide doubt around each threshold, and one tree has the whole spread as its swing.

## Fix
Where tracing knows what the file makes of one feature to the last bit, as in a scaler, the result's size is bounded by its values at the ends of the scale.
So the operations after the centring are charged for a small number. The centring itself is charged as before, and so is the drift at the origin.

## Tests
`quantize.TestATreeOnASumWithAYearInItIsProved`, seen to fail without the fix.

**Tests that changed.** It has lost its mark.

## Cost
None. No integer model changes, and no limit does. A tree with many more thresholds on such a sum can still reach W220's limit.

## What was tried and failed
Nothing.

## Attempts to break the fix
Its author built 6,000 random chains of a centring and up to four operations with constants, on narrow scales far from 0. ONNX Runtime differed from the integer model by at most 0.30 of the drift, with the fix and without it.
The pipeline that first showed the bug was not kept. Its like on eight tables is proved on all three kinds of scale, as it was before the fix.

A later hostile reading found nothing. Every source that is narrowed is monotonic apart from its missing value, which is tried too, and the size that changes is in no rule for the integer model.
In 1,740 conversions of pipelines from the Python package, only the integer models of bagged trees changed.
