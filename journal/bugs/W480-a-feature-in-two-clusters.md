# W480: bins go to the gap between a feature's two clusters

**Status:** open. If a model rests on a feature whose values lie in two narrow clusters, far apart, AUROC and average precision can miss their limits with no refusal.

**Found by:** an attempt to break the fix of W460.

## How it showed
In an attempt on the fix of [W460](W460-bins-beyond-other-bounds.md). A made-up feature has two clusters, 20 of their standard deviations apart, and the order within each matters.
With exact counts and a sample of 100, a regression's AUROC on 20,000 others would be published as 0.848 for 0.876, and its average precision as 0.456 for 0.568.
Of 315 fitted models on such features, 81 missed with exact counts, on samples of up to 1,200 at least, and 128 in the bins for noise. Before W460's fix, 94 and 131 did. No real table showed it.

## Cause
Made-up records mix two of the sample's and are stretched, so they fill the gap and pass both ends. Few bins are left for the narrow ranges of risk that real records have.

## Fix
None.

## Tests
`trial.TestAFeatureInTwoNarrowClustersIsStoppedOrRight` is marked as expected to fail.

## Cost
None.

## What was tried and failed
A feature with a wide gap amid its values was left as the sample has it. On 143 such models the misses fell from 36 to 8 with exact counts, and from 58 to 17 in the bins for noise.
But the test still failed, on four samples of five, by 0.011 to 0.022 of average precision. With the rounding of [W481](W481-ties-in-a-whole-numbers-tail.md), 7 of 922 models on real tables were stopped, for 2. It was not kept.

## Attempts to break the fix
There is no fix.
