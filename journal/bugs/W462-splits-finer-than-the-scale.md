# W462: trees split a feature more finely than its scale, and an AUROC was 0.003 off

**Status:** open. If trees split a feature more finely than its scale, and were fitted on the sample, rounding can move AUROC past its limit with no refusal.

## How it showed
scikit-learn's gradient boosting was fitted on a public sample of 1,200 records of nassCDS, and scored through real nodes with default terms and exact counts on 8,000 others, 365 of them positive.
Its AUROC was published as 0.8756, for the library's 0.8784. It missed in the bins from before [W430](W430-bins-for-risks-that-nobody-has.md)'s fix too.

## Cause
One feature has two decimals and a tail to 47,000 in the sample, so its default scale has one decimal ([W92](W92-no-room-on-the-default-scale.md)). That rounding changes the risks of 70 of the 8,000, and alone gives the library an AUROC of 0.8747.
The checks of [W12](W12-rounding-was-hidden.md) go by the sample, on which the gap is within the limit. Given the other records as its sample, the Python package does refuse the model.

## Fix
None. A team that rounds its table to the challenge's scales before it fits avoids it.

## Tests
`test_boosting_on_finer_digits_than_its_scale_has_is_stopped_or_right`, in `python/tests/test_tables.py`, is marked as expected to fail. Its table is made up. Of 600 seeds, 16 were sent for a gap that the sample all but hides. Eleven of those were refused, and four missed, by up to 0.0043.

## Cost
None.

## What was tried and failed
Nothing was built, since it was found at the very end of pass 4. A stop on the share of the sample whose risks rounding changes might catch it. What that would cost ordinary models was not measured.

## Attempts to break the fix
There is no fix.
