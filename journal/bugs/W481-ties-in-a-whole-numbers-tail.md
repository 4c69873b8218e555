# W481: ties in the tail of a whole number are not marked

**Status:** fixed. The figure is exactly that of the model in its bins, and one `--refit` brings it within 0.002 of the unbinned AUROC and 0.01 of its average precision.

**Found by:** an attempt to break the fix of W460.

## How it showed
In an attempt on the fix of [W460](W460-bins-beyond-other-bounds.md), with a made-up saturation in whole percents, the default scale and exact counts.
A regression's average precision on 20,000 records would be published as 0.617 for 0.596, and was about so far off for four samples of five, each of 100. Its AUROC was right.
Of 156 fitted models on such features, 16 missed, all on that one feature alone, with samples of 50 to 600. It was so before W460's fix too.

## Cause
Made-up records got fractions, unless a tenth of the sample shares the value. So the bins of the rarer values are not marked as tied, though all their real records are.

## Fix
In part. `challenge.ForBins` rounds a feature's made-up values if all of the sample's are whole. A second change rounds them to any other even step, such as 5, 0.01 or a twelfth.
The sample must show ten values, two of them one step apart, with no more than 1,000 steps between its ends. One stray value is allowed, such as a mean that fills the gaps. Made-up values still fall between uneven steps.

## Tests
`trial.TestTiesInTheTailOfAWholeNumberAreStoppedOrRight` fails without the first change, on four samples of five. `trial.TestTiesInTheTailOfOtherStepsAreStoppedOrRight` has the same saturation as a share of 1, and failed alike until the second.
Both have lost their marks, and give every figure. `challenge.TestAFeaturesStepsAreFoundOnlyIfTheyAreEven` holds how a step is found.
`trial.TestTiesInTheTailOfUnevenStepsAreStoppedOrRight` is marked as expected to fail. It is 0.02 too high on five samples of five.
So is `test_a_sample_with_ages_in_bands_is_stopped_or_right`, in `python/tests/test_tables.py`. It gives an AUROC of 0.6190 for 0.6234, and gave 0.6217 before the second change.
The first change made the marked test of [W402](W402-the-integer-model-merged-bins.md) pass too, so that bug got another.

## Cost
The bins that are fitted to most real tables change, so a few models newly miss or are newly stopped, as counted below. No format or rule changes.

## What was tried and failed
Uneven steps were not tried, since a sample does not show the values in their tail.

For a sample in bands, one made-up record in seven was left between the steps. With exact counts, that cut the nine new misses below only to five, and left out two more that were wrong. It was not kept.

## Attempts to break the fix
In its author's search, the misses with exact counts among 2,514 made-up models fell from 60 to 52, with no new one. Of 922 models on real tables, 4 were stopped, for 2.

A separate attempt held it against its parent on fresh seeds. It took 13 shapes of whole numbers with 12 to 1,000 values (ages, counts, days, scores), one to eight features,
samples of 30 to 2,500, three kinds of regression, and boosted trees. A miss is over 0.002 of AUROC or 0.01 of average precision, with no refusal.

| Models | Bins | Misses before | After | Of those, new | Stopped before | After |
|---|---|---|---|---|---|---|
| 1,705 on made-up records | exact counts | 61 | 17 | 2 | 38 | 12 |
| the same | 32, for noise | 113 | 73 | 16 | 38 | 8 |
| 1,442 on five real tables | exact counts | 0 | 0 | 0 | 13 | 10 |
| the same | 32, for noise | 7 | 7 | 5 | 3 | 1 |
| 2,665 more on Framingham | exact counts | 0 | 0 | 0 | 28 | 33 |
| the same | 32, for noise | 13 | 9 | 2 | 9 | 9 |

No family got clearly worse. Framingham had gone from 1 miss to 4 in the five tables, and so was tried again. The worst new misses were 0.0036 of AUROC and 0.019 of average precision.
Of the 17 with exact counts, 8 were on steps of 5, 7 were of the older [W490](W490-a-feature-with-a-hard-end.md), and 2 were 0.0021 of AUROC.
None of 292 C-indices and 457 mean absolute errors missed or was stopped, and as many were left out as before, 7.

The attempt fitted and judged bins as a trial does, but on the models' own risks: no file, no integer model, and no noise drawn. `make provable` was not run again.

The second change was tried by its author, in the first search of [W480](W480-a-feature-in-two-clusters.md), with files and integer models. These are the models that had a feature whose step it found. The others keep their bins.

| Models | Bins | Misses before | After | Of those, new | Stopped before | After |
|---|---|---|---|---|---|---|
| 402 on made-up records, in seven kinds of step | exact counts | 9 | 0 | 0 | 13 | 1 |
| the same | 32, for noise | 18 | 0 | 0 | 25 | 1 |
| 344 on real tables | exact counts | 0 | 0 | 0 | 3 | 0 |
| the same | 32, for noise | 11 | 8 | 3 | 4 | 2 |

The three new misses are AUROCs 0.0022 to 0.0028 off, on 308 or 451 positive records, which had been 0.0017 to 0.0019 off ([W31](W31-bins-with-noise.md)). Times and numbers as targets were not searched.

**An independent attempt broke the second change.** It rounded the sample alone to bands, such as five years of age, and fitted the models on exact values. Their bins then suit the bands, and not the hospitals' records.

| Models | Bins | Figures that newly miss | That no longer miss | Models no longer stopped |
|---|---|---|---|---|
| 55 on one feature, in bands in the sample | exact counts | 9 | 0 | 0 |
| the same | 32, for noise | 10 | 3 | 4 |
| 35 with a second feature | exact counts | 0 | 0 | 0 |
| the same | 32, for noise | 4 | 0 | 0 |
| 60 on a long tail in true even steps | exact counts | 0 | 21 | 11 |
| the same | 32, for noise | 0 | 26 | 12 |

The worst new misses were 0.0064 of AUROC and 0.014 of average precision. Five went through real nodes, and missed only after the change. Of 24 more there, on ages in acath, two did, by 0.004.
The change was kept, since the old misses were commoner, reached 0.025 of average precision, and needed no unfaithful sample.
Among the 375 models with two classes in W480's independent attempt, no whole table newly missed with exact counts. In their subgroups and smaller tables, ten figures newly missed and four no longer did.
In the bins for noise, four figures of whole tables newly missed, and three no longer did.

These searches were made beside W480's rule for crowded bins, which was later undone. They were not made again without it.

## How it was closed
What was left after the above: If a model rests on one feature that comes in uneven steps, such as the logarithm of a count, and its highest risks lie in that feature's tail, average precision can be too high with no refusal. For even steps it was fixed in pass 4, but a sample in coarser steps than hospitals have can now put a figure off.
It was closed by [scoring the step model that the team submits](../2027-01-08-the-team-submits-the-step-model.md).
