# A2: Python sent a wrongly converted classifier if it had no probabilities

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
An SVM inside `OneVsRestClassifier` was published with an AUROC of 0.505 for 0.712, and linear splines before a ridge classifier with 0.646 for 0.708.

## Cause
The check compared only the outputs whose names both sides had. Margins had another name, so only classes were compared, and on a rare outcome those are nearly all the same.

## Fix
Every output that is scored must have a counterpart, and is compared by value and by order. See [the one check](../2027-01-09-one-check-of-a-conversion.md).
The wrappers are converted as the linear models within them. Splines of degree 1 take their pieces from the library's own answers, since it extrapolates from another knot in all features but the first.

## Cost
The integer model is made once more for each submission.

## Tests
`test_every_estimator.py`, whose cases for this were seen to fail without the fix.
