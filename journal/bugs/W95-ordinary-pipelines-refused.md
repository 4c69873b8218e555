# W95: ordinary pipelines were refused, with nothing to do about it

**Status:** fixed in pass 1

**Found by:** a trial as a new user.

## How it showed
In [a trial as a new user](../2027-01-05-new-user.md), each of these was refused with a converter's or admission's own words:

1. A one-hot encoder on truth values, or on any number that is never missing, in a challenge with categories or gaps.
2. Trees behind an imputer and a one-hot encoder of a number.
3. XGBoost on a column of truth values.
4. A soft vote with its default settings or with weights, and the calibration of a FrozenEstimator.
5. A LightGBM booster that stopped early and was kept for more training.

## Cause
1. The file looked up a test for a gap that no record can pass, which a proof cannot follow.
2. The file added two tests, and admission never saw that sum vary.
3. XGBoost dumps such a split in a form that the converter cannot read.
4. Settings that change no prediction stopped the converter.
5. A copy of a booster forgets its best iteration.

## Fix
The test for a gap is left out, the gap is filled before one test, the columns' types and those settings are dropped from the copy, and the booster is cut at its best iteration.

## Tests
`test_an_ordinary_pipeline_is_not_refused`, `test_xgboost_takes_a_column_of_truth_values`, `test_a_frozen_model_can_be_calibrated` and
`test_a_booster_that_may_train_on_keeps_its_best_iteration`. Each case was seen to fail without the fix.

## Cost
Some models convert to other bytes than before.

## What was tried and failed
Nothing.

## Attempts to break the fix
Some twenty neighbours were run on a real table: one-hot numbers with gaps and with a dropped first value, votes, frozen models, and early stopping with categories. None got a wrong figure.
A vote that had dropped a model was refused, and so were two kinds of calibration ([W108](W108-votes-and-calibrations.md)).
