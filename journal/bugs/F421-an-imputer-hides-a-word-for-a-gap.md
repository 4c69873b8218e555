# F421: an imputer hid the model's word for a gap

**Status:** fixed

**Found by:** an independent attempt to break the fixes of conversions.

## How it showed
With `fillna("missing")` and a `SimpleImputer`, 0.722 was published for 0.892.

## Cause
Any imputer was taken to show that the model had seen gaps.

## Fix
Only an encoder that knows NaN, or an imputer's own constant, shows that. Otherwise the model's own words are tried in the gaps.

## Cost
Such a model must be fitted again with one of the two.

## Tests
`test_a_lost_word_is_refused` was seen to fail without the fix.
