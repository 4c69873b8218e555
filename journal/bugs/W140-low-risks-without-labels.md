# W140: with noise and no labels, risks that are far too low get bins that miss the limit on AUROC

**Status:** fixed in pass 2

**Found by:** an attempt to break the fixes of W100 and W102.

## How it showed
In an attack on [W100](W100-an-outcome-that-most-have.md) and [W102](W102-a-common-outcome-and-middling-risks.md), the median risk of some made-up models was 0.12. Their AUROC was 0.003 too low at a prevalence of 50%, 0.007 at 78%, and 0.027 at 98.5%.
Two with middling risks missed by up to 0.0025, at prevalences over 93%. Seven of these were also scored with noise on 300,000 records, and each interval held the true figure.

## Cause
Such risks are just those of a calibrated model of an outcome that a sixth of the patients have, and get its bins. Those are wide at the low end, where all of these negatives are. Nothing but labels tells the two apart.

## Fix
Any labels in the sample decide the spacing, even shuffled ones (W102). And with noise, in 32 bins or more, AUROC is now left out, with its reason, where the published table shows that the bins are too wide.
The loss is estimated as that of a model with normal scores and the same AUROC, in bins that hold as much of the two classes. The limit is 0.0018, and a twentieth of the noise's standard deviation.
Such a score has no rank and is listed last, as in any other bins that do not fit. Its team can send the model again with a labelled sample.

The estimate was held against the true loss on 1,670 tables of 200,000 records or more, before noise: ten kinds of fitted model and made-up ones, at prevalences from 0.5% to 98.5%, with their log odds shifted or not.

| tables | how many | left out |
| --- | --- | --- |
| that missed 0.002, by up to 0.082 | 99 | 99 |
| of shifted models, within the limit | 841 | 18 |
| of models as they were fitted | 730 | 0 |

Where the loss passed 0.002, the estimate was from 0.79 to 1.47 of it. The rule was chosen on those tables. It was then run through the whole trial, with the least noise, on 240 other fitted models, 80 of them on eight real tables.
Each had samples of two sizes, without labels. No whole score lost its AUROC.

The estimate is of what bins lose on average. On a few hundred positive records, chance adds to that, and is [W31](W31-bins-with-noise.md).

## Tests
`trial.TestRisksThatAreFarTooLowGetNoWrongAUROCFromASampleWithoutLabels` has lost its mark. It and `metrics.TestWithNoiseAnAUROCInBinsForAnotherOutcomeIsCloseOrLeftOut` were seen to fail without the fix.
`metrics.TestNoNoiseMakesTheBinsOfAnOrdinaryModelSeemWide` holds the rule back, at every size of noise.

**Tests that changed.** `trial.missedAUROCs` scored the bins for noise as exact counts, which no challenge with noise publishes. It now scores them as counts with the least noise, whose draws are all 0.
It also counts a figure that is left out as a miss, if the sample has labels. Its models, seeds, sizes and limit are as they were.
`e2e.TestEveryKindOfTargetIsScoredWithProofsAndNoise` read the AUROC of two labels in fixed bins, which lose 0.003 and 0.009 of it, so it is now left out. That one submission now brings fitted bins, and is held to all that it was.

## Cost
A subgroup's records can crowd into a few bins. Of 940 halves of those panels, split by the first feature, 46 now have no AUROC at the least noise, and 37 of those did miss the limit.
A mean over several tables is left out if any of them is. Bins that a team supplies are held to the same rule: a fifth of the linear models in `tools/outside`, and over half of its networks, lose too much in its even bins.

## What was tried and failed
Bins that are as fine at both ends raised the noise in AUROC by a fifth to nearly a half at a prevalence of 5%. At 20%, `score.TestErrorAndCoverageAtFullSize`, whose sample has no labels, has under 1% to spare.
Leaving AUROC out by `bins_could_hide` does not part them: it is 0.0225 for an ordinary weak model that loses 0.0013, and 0.0233 for one of these that loses 0.009.
An estimate from the order of neighbouring bins let the worst loss through, where one bin held nearly all of a class. One that follows the table's own curve from edge to edge was a little nearer, but four to ten times as noisy.

## Attempts to break the fix
No ordinary model lost its AUROC, in 42 from three of the benchmark's workloads with noise, or in 21 forests and boosted models that were fitted on their own sample and got their bins from `model check`.
The greatest loss was 0.0017. In bins that were fitted to a forest's risks on its own training records, as `--risks` would allow, it was up to 0.007, and each figure that missed by over 0.003 was left out.
By reading, a team gains nothing: a score without AUROC is listed last, and bins that evade the rule are only those of a coarser model. The changed tests were read against their earlier text, and are as strict.
