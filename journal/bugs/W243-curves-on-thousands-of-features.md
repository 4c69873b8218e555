# W243: an honest layer of curves on thousands of features can be refused a proof

**Status:** open. An honest network with one hidden layer on some 2,000 features or more can be refused a proof.

## How it showed
Pipelines from scikit-learn, XGBoost and LightGBM were trained on nine real tables, and converted on default, fitted and tight scales, before and after the fix of [W191](W191-a-steep-curve-magnifies-rounding.md).
Of 1,238 conversions that were proved before, 11 are now refused. One is [W244](W244-a-tree-on-a-sum-with-a-year.md). Ten are MLPClassifiers with one layer of curves, on 2,000 genes, behind a scaler or a PCA.
Their drifts went from 0.008 to 0.042, to 0.063 to 0.16, where 0.0625 is allowed. Each had given every record the same class as its file. Tighter scales did not always help.
Networks with two or three layers were all proved, and no network on the other tables, of up to 64 features, changed its verdict.

The check of drawn records in [W242](W242-a-huge-score-hides-drift.md) refuses four more conversions on those genes. Three are of scikit-learn's default network of ReLUs, behind a scaler,
where 103 to 212 of 1,024 records lie within the drift of the other class, and 64 may.

## Cause
The worst case of a `float32` sum grows with its terms, and that fix charges it about nine times as much.

## Fix
None. W191's fix stays, since a refusal costs no quota and gives no wrong answer.

## Tests
`quantize.TestALayerOfTanhsOnThousandsOfFeaturesIsProved`, which is marked as expected to fail. It passes without W191's fix.

## Cost
None.

## What was tried and failed
The tightest bound on a curve's mean slope is 2√2 times its size over the sum's width, where 4 is charged. That left six of the ten refused. Allowing for no crowding at all left four, and would give up much of W191's fix on fine scales.
The closer bound of [W244](W244-a-tree-on-a-sum-with-a-year.md) changed no verdict on the genes.

## Attempts to break the fix
There is no fix.
