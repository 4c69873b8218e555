# W31: the 32 bins of a challenge with noise can miss the limits on a rare outcome

**Status:** open. With noise and an outcome as rare as 0.5%, bins alone can move AUROC by 0.006 and average precision by 0.03, and a small sample does not show the team that.

## How it showed
The study of bins, once it was held to its limits at 32 bins, missed on 5 of 40 models. All were at a prevalence of 0.5%, with 500 positive records.

## Cause
Every bin adds noise, so there are half as many, and few at either end. A sample of 2,000 has ten positives, so the trial cannot measure the gap.

## Fix
None. On so few positives, the template's noise has these figures left out (W1). Intervals allow for some of the blur (W30).

## Tests
`trial.TestFiguresAreScikitLearnsInTheBinsOfAChallengeWithNoise` is expected to fail.

## Cost
None.

## What was tried and failed
Moving a tenth of the bins to the highest risks still missed on a rare outcome, and then on a common one too. More bins add noise: at 32, noise alone takes 0.0019 of the 0.002 that `score.TestErrorAndCoverageAtFullSize` allows.
Four other spacings were tried on two seeds. That of exact counts did best, and still missed average precision on 3 of 80 models, by up to 0.012, while its noise was 0.0024.
The present one misses on the second seed by more: 0.006 of AUROC, and 0.033 of average precision. No stop was built: a sample without labels does not show that an outcome is rare.
More bins have since been tried, in the same spacing, on the first seed and before noise. Of 40 models, 4 missed with 32 bins, 1 with 40, and none with 48 (at worst 0.0018 and 0.0075) or 64.
What is left is to take 48 by default, and measure what their noise costs. That changes the size of every report with noise, and the limit above leaves next to no room.
