# W243: an honest layer of curves on thousands of features can be refused a proof

**Status:** fixed. No model is refused a proof for its rounding.

**Found by:** an attempt to break the fix of W191.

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
In part, by making both errors smaller. No limit or charge has changed. Where inference is proved, the Python package has a model's first matrix product add up in `float64`, if it has 512 inputs or more.
And the integer model gives 5 more bits to a sum of 512 features or more, since the rounding of its weights adds up too.

Six kinds of network were trained on three tables of 1,000 to 4,000 genes, and converted on default, fitted and tight scales. Of those 54 conversions, 37 were refused. With `float64` alone 11 are, and with both 2.
Files that add up in `float32` gain little: 35 are still refused. None lost its proof.

W191's fix stays, since a refusal costs no quota and gives no wrong answer.

## Tests
`test_a_network_on_very_many_features_is_proved`, in `python/tests/test_tables.py`, was seen to fail without the first part.
`quantize.TestALayerOnThousandsOfFeaturesThatAddsUpInFloat64IsProved` and a new vector were seen to fail without the second.
`quantize.TestALayerOfTanhsOnThousandsOfFeaturesIsProved`, whose file adds up in `float32`, is marked as expected to fail. It passes without W191's fix.

## Cost
The published rule changes for sums of 512 or more features and tests of them, and so do the digests of such integer models. Their proofs have up to 5 more bits for each such sum. No earlier vector changes.
The file's own cost nearly doubles, from 24,000 to 43,000 for 100 units on 4,000 features. So the package leaves a matrix of over 524,288 weights as it is.

## What was tried and failed
The tightest bound on a curve's mean slope is 2√2 times its size over the sum's width, where 4 is charged. That left six of the ten refused. Allowing for no crowding at all left four, and would give up much of W191's fix on fine scales.
The closer bound of [W244](W244-a-tree-on-a-sum-with-a-year.md) changed no verdict on the genes.

## Attempts to break the fix
Its author's. Every conversion above that is proved gives the library's class to all real records, and its file's to all of 1,024 drawn ones.
Through a real client on 520 features, a forest behind a PCA, a regression behind an SVD, a deeper network, a vote, and a classifier beside a regressor were all proved.

A hostile reading sent 19 pipelines on 784 pixels through a real client, with and without `float64`. It found one that had become too large ([W342](W342-too-large-once-widened.md)), and two more that are proved.
AUROC was within 0.0007 of the library's and the Brier score within 0.0008. Two were published with proofs, and the exports of two others gave the library's class to every record.
By reading, no sum has more than the 52 bits that it could have before, and bounds and drift are worked out from the integers as they are. The new vector also passes when compiled to WebAssembly.

## How it was closed
What was left after the above: Fixed in part in pass 3. An honest network with one hidden layer on some 1,000 features or more is often refused a proof if the team exports it by hand, and now and then from Python.
It was closed by [scoring the step model that the team submits](../2027-01-08-the-team-submits-the-step-model.md).
