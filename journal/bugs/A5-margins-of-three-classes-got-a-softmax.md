# A5: a linear SVM of three classes was published with another model's AUROC

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
Its mean AUROC was 0.855 for 0.772.

## Cause
Its margins went through a softmax, which changes the order of the records within each class.

## Fix
It is refused where the classes have bins, with the advice to calibrate it. No conversion can be right, since a file's risks add up to 1, and so cannot each rise with one margin alone.

## Cost
Such a model is still scored where the classes have no bins.

**Upgrade:** Python refuses a classifier without probabilities for three classes or more with `bins`. Put it in a `CalibratedClassifierCV`.

## Tests
`test_every_estimator.py`, whose cases for this were seen to fail without the fix.
