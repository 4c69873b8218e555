# W462: trees split a feature more finely than its scale, and an AUROC was 0.003 off

**Status:** fixed. The figure is exactly that of the exported model, which rounds its features. It can still differ from the library's on unrounded ones, and `challenge check` names each scale that drops the sample's digits.

**Found by:** an attempt to break the fixes of W430, W431 and W402.

## How it showed
scikit-learn's gradient boosting was fitted on a public sample of 1,200 records of nassCDS, and scored through real nodes with default terms and exact counts on 8,000 others, 365 of them positive.
Its AUROC was published as 0.8756, for the library's 0.8784. It missed in the bins from before [W430](W430-bins-for-risks-that-nobody-has.md)'s fix too.

## Cause
One feature has two decimals and a tail to 47,000 in the sample, so its default scale has one decimal ([W92](W92-no-room-on-the-default-scale.md)). That rounding changes the risks of 70 of the 8,000, and alone gives the library an AUROC of 0.8747.
The checks of [W12](W12-rounding-was-hidden.md) go by the sample, on which the gap is within the limit. Given the other records as its sample, the Python package does refuse the model.

## Fix
In part. The Python package ranks the sample by the library's risks, and again with the file's risks for the records that rounding changes. It refuses a fitted model if the root mean square of the moves is over 2.5% of the sample.
That needs no labels, and `force=True` still sends it. A model that is sent as a file has no such check. The first case, on nassCDS, was not run again.
A team that rounds its table to the challenge's scales before it fits avoids both the miss and the refusal.

The limit was then lowered to 2%.

## Tests
`test_boosting_on_finer_digits_than_its_scale_has_is_stopped_or_right`, in `python/tests/test_tables.py`, now passes, and has lost its mark. Its table is made up, and is now built by a function that it shares, with the same values.
`test_a_forest_whose_sample_rounding_hardly_moves_is_stopped_or_right` is marked as expected to fail. It gives 0.5648 for 0.5696.

`test_a_forest_whose_sample_rounding_moves_a_little_is_stopped_or_right` was seen to fail at 2.5%.

## Cost
Of the 904 models on real tables that were within the limit in [W461](W461-an-order-in-the-last-bit.md)'s study, this stops one, a forest on 60 records.
On tables like the test's, which are made to show the fault, 109 models passed the older checks. It stops 27 of the 34 that missed, and also 22 of the 75 that did not: the sample shows that risks move, but not which way AUROC will.

Those figures are for 2.5%. Among models that passed at that limit, with the library's risks alone and scales like the default ones, 2% stops 12 of 2,436 sound ones on 17 real tables, and 1 of the 3 that missed.
On tables like the test's, it stops 18 of 32 that missed, and 22 of 157 that did not.

## What was tried and failed
The share of the sample whose risks change does not tell the two apart: it is 0.8% in the first test, and up to 9% for forests that are right. Nor does the mean move.
The limit was chosen on the first 767 of the 1,320 models that were fitted, with the first test's among them, which moves by 2.9%. No limit would stop every miss, since the sample of some does not move at all.

A limit of 1.5% would stop 27 of those 32, but 40 of the 2,436. The same move was also measured on the sample's values in other combinations. At 2% that stopped 20 of the 32 and 11 of the 2,436, which is little better,
and it refused the sound model of `test_xgboost_keeps_its_splits_on_values_with_more_decimals_than_the_scales`. It was not kept.

## Attempts to break the fix
By its author first, in that study. Seven models on made-up tables still miss, by up to 0.0048, and three on real ones, by up to 0.0041. The samples of two of those three do not move, and their cause was not looked into.

A second reading, which W461's file describes, found no crash. It found a needless refusal with small samples, on the first test's table, where rounding moves a LightGBM's AUROC by only 0.0001.
Of eight samples of 30 records, this check stopped that model on one and W461's on another, where the older checks stopped neither. The public sample of 1,000 passed, as did 24 samples of 2 to 10.
A logistic regression, a forest and XGBoost passed on all 32 small samples. Nothing was changed: the refusal names `force=True`, and a larger sample avoided it.
The test that lost its mark kept its data, its model and its assertion, and passes by this refusal. With `force=True` its model is sent with a warning, and gives 0.7024 for 0.6986.

The limit of 2% refused none of the 120 fitted models in [W461](W461-an-order-in-the-last-bit.md)'s independent attempt. Their tables had at most four decimals, and none was made to show this fault.

## How it was closed
What was left after the above: If trees split a feature more finely than its scale, and were fitted on the sample, rounding can move AUROC past its limit. Since pass 4 Python refuses that, but only if the sample's risks move far.
It was closed by [scoring the step model that the team submits](../2027-01-08-the-team-submits-the-step-model.md).
