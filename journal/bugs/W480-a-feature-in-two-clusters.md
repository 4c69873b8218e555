# W480: bins go to the gap between a feature's two clusters

**Status:** open. If a model rests on a feature whose values lie in two narrow clusters, far apart, AUROC and average precision can miss their limits with no refusal. Since pass 4 most such figures are left out.

**Found by:** an attempt to break the fix of W460.

## How it showed
In an attempt on the fix of [W460](W460-bins-beyond-other-bounds.md). A made-up feature has two clusters, 20 of their standard deviations apart, and the order within each matters.
With exact counts and a sample of 100, a regression's AUROC on 20,000 others would be published as 0.848 for 0.876, and its average precision as 0.456 for 0.568.
Of 315 fitted models on such features, 81 missed with exact counts, on samples of up to 1,200 at least, and 128 in the bins for noise. Before W460's fix, 94 and 131 did. No real table showed it.

## Cause
Made-up records mix two of the sample's and are stretched, so they fill the gap and pass both ends. Few bins are left for the narrow ranges of risk that real records have.

## Fix
In part, by leaving the figure out. The bins are as they were. A model with normal scores and the table's AUROC is cut into bins that hold as many records as the table's, and what it loses there is the estimate.
On 500 records or more, with 20 of each class, AUROC is left out if that is over 0.0015, with exact counts in 64 bins or more. Average precision is left out if it is over 0.007, and half of the deviation from any noise, in 32 bins or more.
With exact counts in 32 to 63 bins that limit is 0.009, since 0.007 took the figure from two sound models in `trial.TestFiguresAreScikitLearnsInTheBinsOfAChallengeWithNoise`.
The score keeps its place on the board, with no rank. The trial still judges a figure that the sample's own table would leave out, so it stops what it did.

## Tests
`trial.TestAFeatureInTwoNarrowClustersIsStoppedOrRight` has lost its mark. Its helper now lets a test name figures that this rule may leave out, as both are on three samples of five. Any other must still be given.
`metrics.TestWithNoiseAnAveragePrecisionIsLeftOutOnlyIfItsHighestRisksShareABin` holds the rule with noise. `metrics.TestCoverage` now takes its population's figures from before any is left out, as it did those of its samples.
`metrics.TestAFewPositiveRecordsDoNotCrowdTheirBins` fails if the rule is applied to a class of under 20 records.
`trial.TestAFeatureInTwoFarClustersIsStoppedOrRight` is marked as expected to fail. Its average precision is 0.011 to 0.027 too low on four samples of five.

## Cost
Some right figures are left out, as counted below. A mean over several tables is left out with any one of them. Bins of a team's own that fit badly now lose these figures with exact counts too.
No format or rule of the ledger changes, but a score that was published earlier can now be shown without a figure.

## What was tried and failed
A feature with a wide gap amid its values was left as the sample has it. On 143 such models the misses fell from 36 to 8 with exact counts, and from 58 to 17 in the bins for noise.
But the test still failed, on four samples of five, by 0.011 to 0.022 of average precision. With the rounding of [W481](W481-ties-in-a-whole-numbers-tail.md), 7 of 922 models on real tables were stopped, for 2. It was not kept.

## Attempts to break the fix
By its author. Nine kinds of model were fitted on 18 real tables and 20 shapes of made-up feature, with samples of 60 to 2,500, and went through the trial as files. Their figures on up to 20,000 other records were held against their own risks'.
The limits were chosen on this first search, of 2,078 models. With exact counts in the default bins:

| models that were not stopped | AUROCs that missed | of those left out | right ones left out | average precisions that missed | of those left out | right ones left out |
| --- | --- | --- | --- | --- | --- | --- |
| 220 on clusters | 21 | 15 | 21 | 12 | 10 | 8 |
| 297 on hard ends ([W490](W490-a-feature-with-a-hard-end.md)) | 0 | 0 | 1 | 8 | 6 | 14 |
| 932 on real tables | 0 | 0 | 0 | 0 | 0 | 2 |

On fresh seeds, with 1,398 models, those that missed fell from 17 to 3 on clusters, and stayed at 1 on hard ends. Of 936 on real tables, none missed, and one lost its average precision. All three such losses were on hdfail.
In 1,389 subgroups of the real tables, cut by one feature and with 500 records or more, it left out 8 of 40 wrong AUROCs and 10 right ones, and 4 of 9 wrong average precisions and 8 right ones.

In the 32 bins for noise, 46 average precisions missed on clusters and hard ends. With noise of deviation 2, 43 were left out, and so were 41 of 441 right ones there, and 3 of 892 on real tables.
With a deviation of 20, 13 of the 21 that noise allowed were left out, and none of 197 on real tables. With exact counts in those bins, 43 of the 46 are, and 3 of 930 on real tables. Several targets were not searched.

**An independent attempt** held the change against its parent. Regressions, trees, forests, boosting and small networks went through the trial as files, and were counted on up to 12,000 other records.
Of those with two classes, 295 were on real tables, some with a rare outcome or a sample unlike the other records, and 80 on made-up ones. Another 44 had 3 to 10 classes.
With exact counts in the default bins, or 64 for several classes, none was newly stopped, and no whole table lost a figure. In the 32 bins for noise, with exact counts, six made-up ones lost their average precision, five of them needlessly. With noise drawn, none did.

It found needless losses in subgroups and small tables of a rare outcome. In 130 with under 20 records of a class, the rule left out 50 right average precisions and 16 right AUROCs, for 5 and 1 wrong ones.
So it no longer applies to those, which are given as before. In the 1,485 other tables it left out six right average precisions, and no AUROC.
In 64 bins of equal width, it left out the AUROCs of four of seven models with normal scores. Two of them were 0.005 and 0.027 off, and two were within the limit, at 0.0012 and 0.0017.

A score that lost both figures went through four real members. Their pages, its receipt and Python agreed, and it kept the first place with no rank. The demo and the examples on SUPPORT and flchain still pass.
`TestCoverage` has the same populations, seeds, truths and limits as before. The helper for clusters had let any figure be left out for any reason, in [W481](W481-ties-in-a-whole-numbers-tail.md)'s tests too, and was made stricter.
