# F652: XGBoost's forests were refused

**Status:** fixed

**Found by:** reading which models `make test-estimators` does not send.

## How it showed
An `XGBRFClassifier` of three classes was refused, since its ONNX form predicted otherwise. So was a classifier with `num_parallel_tree` over 1, and a regressor with that and early stopping. None was scored wrongly.

## Cause
The converter takes each round to have one tree for each class. It also counts the classes by dividing the trees by `n_estimators`.

## Fix
In the copy that is converted, each round of a forest becomes as many rounds of one tree for each class, and `n_estimators` is unset.

## Cost
None. Such models as were sent before convert to the same bytes.

## Tests
Two cases of `test_a_model_is_published_as_it_predicts_or_not_sent` were seen to fail without the fix.
