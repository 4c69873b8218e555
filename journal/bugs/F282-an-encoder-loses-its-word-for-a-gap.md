# F282: an encoder still loses an unusual word for a gap

**Status:** open. From Python, a model that was fitted with an unusual word for a missing category can be scored too low with no warning. Fit it with the gaps left empty.

**Found by:** an independent attempt to break the fix of F92.

## How it showed
After `fillna("UNKNOWN")`, AUROC was 0.947 for 0.976, with no warning. Behind an imputer, a misspelt category gave 0.956, with a warning.

## Cause
`_tables._learn` knows a fixed list of such words, and an imputer turns its refusal off.

## Fix
None has been tried.

## Tests
`test_an_unusual_word_for_a_gap_is_not_lost` is marked.
