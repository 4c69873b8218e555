# F282: an encoder still loses an unusual word for a gap

**Status:** fixed

**Found by:** an independent attempt to break the fix of F92.

## How it showed
After `fillna("UNKNOWN")`, AUROC was 0.947 for 0.976, with no warning. Behind an imputer, a misspelt category gave 0.956, with a warning.

## Cause
`_tables._learn` knows a fixed list of such words, and an imputer turns its refusal off.

## Fix
More of the usual words for a gap are known, and so is an imputer's own `missing_values`. No list can hold them all, so any other word that only the model knows is tried on the samples in place of each gap, and of each category that the model lacks, behind an imputer too.
The model is refused if that would raise its R², or the correlation of its ranks with the truths, by over 0.005. Without labels, and for CatBoost, which keeps only hashes, it is refused if over 2% of the records are concerned. `to_onnx` has no sample, and refuses.

## Cost
A model whose word really is another category can be refused, and then needs `force=True`.

## Tests
`test_an_unusual_word_for_a_gap_is_not_lost` was seen to fail without the fix.
