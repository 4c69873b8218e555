# W140: with noise and no labels, risks that are far too low get bins that miss the limit on AUROC

**Status:** open. With noise and a sample without labels, a model whose risks are far lower than its common outcome's rate can be published with an AUROC that is up to 0.03 too low.

## How it showed
In an attack on [W100](W100-an-outcome-that-most-have.md) and [W102](W102-a-common-outcome-and-middling-risks.md), the median risk of some made-up models was 0.12. Their AUROC was 0.003 too low at a prevalence of 50%, 0.007 at 78%, and 0.027 at 98.5%.
Two with middling risks missed by up to 0.0025, at prevalences over 93%. Seven of these were also scored with noise on 300,000 records, and each interval held the true figure.

## Cause
Such risks are just those of a calibrated model of an outcome that a sixth of the patients have, and get its bins. Those are wide at the low end, where all of these negatives are. Nothing but labels tells the two apart.

## Fix
In part: any labels in the sample now decide, even shuffled ones (W102).

## Tests
`trial.TestRisksThatAreFarTooLowGetNoWrongAUROCFromASampleWithoutLabels` is expected to fail.

## Cost
None.

## What was tried and failed
Bins that are as fine at both ends raised the noise in AUROC by a fifth to nearly a half at a prevalence of 5%. At 20%, `score.TestErrorAndCoverageAtFullSize`, whose sample has no labels, has under 1% to spare.
Leaving AUROC out by `bins_could_hide` does not part them: it is 0.0225 for an ordinary weak model that loses 0.0013, and 0.0233 for one of these that loses 0.009.
Not built: refusing every sample without labels where there is noise, which the documents allow today; or leaving AUROC out where the published prevalence is far above the mean of the bins' risks.
