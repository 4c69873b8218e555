# W42: a C-index was off by 0.008, with no word, in bins that missed a value which many records share

**Status:** fixed in pass 1

**Found by:** the work on the fix of W2.

## How it showed
In the survey for W2, componentwise boosting on the Rotterdam table had a C-index of 0.6754 for scikit-survival's 0.6835. One bin of 24 held 29% of the records.

## Cause
A sample of under 2,000 records is enlarged before bins are fitted, by smoothing each feature that has over ten values. Nearly half of these patients have no positive
node, and smoothing spread them out. Also, a C-index that its bins put off was only ever warned of, and only from 0.01.

## Fix
A value that a tenth of the sample shares stays as it is. A gap in the C-index that is more than chance stops a model: from 0.005 with the default 24 bins, and since [W45](W45-c-index-in-sixteen-bins.md) with 16 too.

## Tests
`challenge.AnEnlargedSampleKeepsAValueThatManyRecordsShare` and `trial.ACIndexThatItsBinsPutFarOffIsStopped`. Each was seen to fail without its fix.

## Cost
Such models get other bins than before.

## What was tried and failed
The stop alone did not find this case: on the sample itself, the gap was 0.0015. A limit of 0.005 for 16 bins too stopped a good model in well fitted bins.
So did 0.01: the model of `e2e.TestEveryKindOfTargetIsScoredWithProofsAndNoise` was off by 0.0102 in the table that goes with noise, before the extrapolation of W45.

## Attempts to break the fix
A hostile reading tried samples of 1, 5, 20 and 100 records, with a class as the target. One of 60 cases missed a limit for its sample's size: an average precision by 0.0101, from one record. Large samples did worse: see W66.
