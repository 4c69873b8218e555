# W292: a hundred bagged trees on thousands of features were too large to prove

**Status:** fixed in pass 2

**Found by:** a hostile reading of the fix of W242.

## How it showed
The fix of [W242](W242-a-huge-score-hides-drift.md) brought it. A BaggingClassifier of 100 trees on 3,000 features had been converted, and was then refused as too large.

## Cause
Admission now runs such a model on 1,024 records, and was charged by the estimate that hospitals use. That charges each forest for every feature, and bagging makes each tree a forest.

## Fix
In admission, a forest is charged for no more features than it tests, which is all that the evaluator reads. The hospitals' estimate is as it was.

## Tests
`quantize.TestAHundredBaggedTreesOnThousandsOfFeaturesAreProved`, seen to fail without the fix.

## Cost
None. No model is charged more, and no integer model changes.

## What was tried and failed
Nothing.

## Attempts to break the fix
Its author's. With up to 500 forests of one tree on 4,096 features, the check of drift took under 0.3 s of processor time, and 0.14 s with ten.
A second reading found that only the check of drift uses the lower charge, so the time that a hospital allows for a model is unchanged. Nothing was run.

In pass 3, files of 100 to 950 forests of one tree were converted, with up to 40 sums each, on 2 and 4,096 features, with and without a comparison of sums. Within the default limit on cost, none took over 0.3 s of processor time.
With that limit lifted, the slowest took 1.9 s, and allocated 486 MB in all. The same file on 2 features took 1.6 s, so that time is not the features' part, whose charge the fix lowered.
