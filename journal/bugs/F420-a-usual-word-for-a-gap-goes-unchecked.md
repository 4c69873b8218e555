# F420: a usual word for a gap went unchecked

**Status:** fixed

**Found by:** an independent attempt to break the fixes of conversions.

## How it showed
With "no data" in the gaps and a real category "unknown", 0.809 was published for 0.892, with no warning.

## Cause
The first usual word was taken for the gap. It was never tried for a category, and no other word was tried for gaps.

## Fix
Only words that cannot be a category, such as `missing` and `nan`, are beyond doubt. Any other still stands for gaps, but is tried like every word of the model's own. CatBoost follows the same rule.

## Cost
Without labels, a model with "unknown" in its gaps and another word of its own is refused if over 2% of the records are gaps.

## Tests
`test_a_lost_word_is_refused` and `test_catboost_takes_no_usual_word_for_its_gaps_if_another_may_be`, which `make test-pytorch` runs, were seen to fail without the fix.
