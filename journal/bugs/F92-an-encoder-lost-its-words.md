# F92: an encoder lost a category, or its word for a gap

**Status:** fixed

**Found by:** an independent attempt to break the fixes of conversions and masks.

## How it showed
An AUROC of 0.944 was published for 0.976.

## Cause
A word that only the model knew was ignored, on both sides of the check.

## Fix
A usual word for a gap stands for gaps. Any other word of the model's own is judged as [F282](F282-an-encoder-loses-its-word-for-a-gap.md) says, behind an imputer too.

## Cost
Such a model must be fitted again.

## Tests
`test_an_encoders_own_words_are_not_lost` was seen to fail without the fix.
