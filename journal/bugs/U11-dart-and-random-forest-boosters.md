# U11: XGBoost's dart and LightGBM's rf were refused

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
One failed with a `KeyError`, and the other was converted wrongly and then refused.

## Cause
The converters know only a plain sum of trees.

## Fix
`_boosters.py` first puts each tree's weight in its leaves.

## Cost
None.

## Tests
`test_every_estimator.py`, whose cases for this were seen to fail without the fix.
