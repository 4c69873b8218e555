# F93: a training sample excused an overfitted model's tied risks

**Status:** fixed

**Found by:** an independent attempt to break the fixes of conversions and masks.

## How it showed
An AUROC of 0.657 was published for 0.684.

## Cause
The team's labels were trusted alone, and half of the records could be excused at each end.

## Fix
The challenge's sample must agree, and the half is of both ends together.

## Cost
Python fetches the challenge's sample for every classifier.

## Tests
`test_a_sample_that_a_model_knows_by_heart_excuses_no_ties` was seen to fail without the fix.
