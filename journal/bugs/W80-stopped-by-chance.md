# W80: a small sample stopped an ordinary survival model by chance

**Status:** fixed in pass 1

**Found by:** a run of an existing test.

## How it showed
Once a table with noise had 24 bins ([W45](W45-c-index-in-sixteen-bins.md)), `e2e.TestEveryKindOfTargetIsScoredWithProofsAndNoise` was told that the table could not show its model: 0.7366 for 0.7465, on 400 records.
On 100,000 records of the same kind, the gap is 0.0002. Of 500 such samples, 12 stopped an ordinary model.

## Cause
On a few hundred records, the order of the events within an interval moves a C-index by about its limit. Only the test of chance then decides, and 2.5 standard errors from 20 parts pass one time in 45.

## Fix
A C-index's gap must be 3.5 standard errors wide. What bins lose of a strong model is now also judged on the published table itself.

## Tests
`trial.TestASmallSampleStopsNoOrdinaryCIndexByChance` was seen to fail. One sample of its 500 still stops the model.

## Cost
On a small sample, a real gap must be two fifths larger to stop a model.

## What was tried and failed
Nothing.

## Attempts to break the fix
The rule was run beside the earlier one on 42 made-up challenges. Where the intervals fit the events, neither let a wrong figure through. Where they do not, this one let far more through: [W101](W101-events-in-one-interval.md).
It was also run on the samples of 27 real studies, with Cox regression and two sizes of XGBoost, in two tables. One ordinary model of 160 tries was stopped: [W132](W132-stopped-for-knowing-its-sample.md).
None of 108 models of real numbers was.
