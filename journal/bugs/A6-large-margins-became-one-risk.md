# A6: without proofs, large margins all became one risk

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
An `SGDClassifier` on platelets per µL was published at an AUROC of 0.500 for 0.788.

## Cause
Its distances from the boundary were about 250,000, and their logistic function is 0.

## Fix
Where inference is off, the margin goes through a signed logarithm first. Whatever order is still lost is refused. See [the one check](../2027-01-09-one-check-of-a-conversion.md).

## Cost
Such a model converts to other bytes and other risks than before, in the same order.

## Tests
`test_every_estimator.py`, whose cases for this were seen to fail without the fix.
