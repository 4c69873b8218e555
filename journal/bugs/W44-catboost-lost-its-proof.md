# W44: the fix of W28 took the proof from CatBoost models with `cat_features`

**Status:** fixed in pass 1

**Found by:** a run of an existing test.

## How it showed
`test_catboost_takes_its_own_cat_features` failed, and such a model was refused wherever proofs are required. Only `make test-pytorch` runs that test.

## Cause
Python writes each statistic of categories as one small tree, whose result the model's own trees test. W28 refused every test of what a tree gave.

## Fix
A tree may test what a single tree of exact tests gave, if every leaf is further from the threshold than rounding can reach.

## Tests
That test, and `quantize.ATreeMayTestAnotherOnlyWhereNoLeafIsNearTheThreshold`. Both were seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
Of 6,000 random pairs of trees, with leaves from 1e-44 to 1e37, thresholds beside them and terms that cancel between them, 2,814 were proved, and each gave its file's classes on both leaves.
Six CatBoost models with `cat_features` on two real tables were proved, and were within the limits.
