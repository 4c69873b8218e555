# W480: bins go to the gap between a feature's two clusters

**Status:** fixed. Every score of version 3 encloses the average precision that its model has without bins. Few bins still lower the figure, which no choice of them can prevent.

**Found by:** an attempt to break the fix of W460.

## How it showed
In an attempt on the fix of [W460](W460-bins-beyond-other-bounds.md). A made-up feature has two clusters, 20 of their standard deviations apart, and the order within each matters.
With exact counts and a sample of 100, a regression's AUROC on 20,000 others would be published as 0.848 for 0.876, and its average precision as 0.456 for 0.568.
Of 315 fitted models on such features, 81 missed with exact counts, on samples of up to 1,200 at least, and 128 in the bins for noise. Before W460's fix, 94 and 131 did. No real table showed it.

## Cause
Made-up records mix two of the sample's and are stretched, so they fill the gap and pass both ends. Few bins are left for the narrow ranges of risk that real records have.

With noise, any model's few bins lower its average precision, and the score had no enclosure to say so.

## Fix
From version 3 on, average precision has an enclosure with noise too. The highest bins, which noise hides, count as one whose records may be in any order. Each end then moves out by three deviations of its own noise.
The low end also allows for negative records that noise hid at the top, where it falls too steeply for its slopes to show.

## Tests
`score.TestAScoreWithNoiseSaysWhatItsBinsCostInAveragePrecision`, and `metrics.TestWithNoiseAveragePrecisionIsEnclosedInAnyOrderWithinTheBins`, in which over 99% of the enclosures that are shown hold the worst and the best order.

## Cost
The enclosure is wide. With 400σ positive records, noise adds from 0.01 to 0.14 to the width that exact counts would give.

## What was tried and failed
A feature with a wide gap amid its values was left as the sample has it. On 143 such models the misses fell from 36 to 8 with exact counts, and from 58 to 17 in the bins for noise.
But the test still failed, on four samples of five, by 0.011 to 0.022 of average precision. With the rounding of [W481](W481-ties-in-a-whole-numbers-tail.md), 7 of 922 models on real tables were stopped, for 2. It was not kept.

**The figure was then left out where the published table shows crowded bins. That was merged, and undone.** A model with normal scores and the table's AUROC was cut into bins that hold as many records as the table's.
On 500 records or more, AUROC was left out if that model lost over 0.0015 there, and average precision if it lost over 0.007. The marked test passed, but one with clusters further apart still failed.
The outside check then failed, with the seed 158792. Its teams bring even bins of their own, and 91 of 560 exact scores lost their AUROC and their rank, which its judge of D15 requires.
The rule was mostly right by its own measure: in 70 of those, the bins moved AUROC by over 0.0015, and by up to 0.017. But those bins were the teams' own choice, the table does not say whose its bins are, and
the old bug has been seen only on made-up features. So the rule went, and the judge stayed as it was.

Its author searched first. Nine kinds of model were fitted on 18 real tables and 20 shapes of made-up feature, with samples of 60 to 2,500, and went through the trial as files. Their figures on up to 20,000 other records were held against their own risks'.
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

## How it was closed
What was left after the above: If a model rests on a feature whose values lie in two narrow clusters, far apart, AUROC and average precision can miss their limits with no refusal.
It was closed by [scoring the step model that the team submits](../2027-01-08-the-team-submits-the-step-model.md).

## Why it was opened again
The figure is exactly that of the model in its bins, but is below that of the team's own model for nearly every model. Most of that is not lost order. scikit-learn gives all the tied records of a bin the precision at its end,
where version 1 interpolated. These are for a logistic model on 50,000 made-up records, with 2% positives:

| bins | without bins | in a random order within each bin | tied, as it is scored |
| --- | --- | --- | --- |
| 128 | 0.279 | 0.280 | 0.276 |
| 32 | 0.279 | 0.270 | 0.253 |
| 16 | 0.279 | 0.270 | 0.239 |

With commoner outcomes, 128 bins cost 0.004 too, and a random order nothing. AUROC moved by at most 0.002. Interpolating would break the promise that each figure is scikit-learn's on the step model.

## Why other bins are no cure
The best cuts for average precision were found by dynamic programming, on six calibrated logistic models whose whole population is known. This is what 16 bins cost three of them, with the cost in AUROC in brackets:

| positive records, and average precision | the client's cuts | its cuts for exact counts, which follow recall | the best cuts |
| --- | --- | --- | --- |
| 2%, 0.29 | 0.046 (0.0015) | 0.028 (0.0057) | 0.023 |
| 2%, 0.59 | 0.070 (0.0013) | 0.042 (0.0021) | 0.029 |
| 17%, 0.52 | 0.028 (0.0018) | 0.030 (0.0065) | 0.022 |

So the best cuts leave two fifths of the loss or more, and moving towards them costs AUROC. The client's cuts were kept.
