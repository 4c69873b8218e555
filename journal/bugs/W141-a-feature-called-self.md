# W141: Python crashed on a feature called self

**Status:** fixed in pass 2

**Found by:** a trial as a new user.

## How it showed
In [a trial as a new user](../2027-01-05-new-user.md), every model on a table of German health records raised a TypeError. One of its columns, `self`, says who is self-employed.

## Cause
The package replaced columns with `DataFrame.assign`, which takes their names as keywords.

## Fix
All six places now set columns by name, in a copy.

## Tests
`test_a_feature_may_be_called_self` was seen to fail without that.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
Pipelines were run on real nodes with 21 features called `self`, `cls`, `index`, `columns`, `values`, `T`, `x`, `probabilities`, `a b`, `a.b`, `a_b` and the like, with categories and gaps and without.
Each AUROC was scikit-learn's to 0.0003. Labels called `self` and `cls` worked too. Nothing was found.
