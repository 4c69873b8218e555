# W31: the 32 bins of a challenge with noise can miss the limits on a rare outcome

**Status:** open. With noise and only a few hundred positive records, bins alone can move AUROC by 0.003 and average precision by 0.03, and a small sample does not show the team that; the noise is then larger still.

## How it showed
The study of bins, once it was held to its limits at 32 bins, missed on 5 of 40 models. All were at a prevalence of 0.5%, with 500 positive records.

## Cause
Every bin adds noise, so there are half as many, and few at either end. A sample of 2,000 has ten positives, so the trial cannot measure the gap.

## Fix
In part. More of the bins follow plain quantiles, and the highest risks. Over 320 models on eight seeds, the figures that missed fell from 31 to 14, and the worst gap in AUROC from 0.0063 to 0.0034.
The spacing was chosen on those same models. All 180 with 1,000 positive records or more are now within the limits. Before, three missed at a prevalence of 50%, where noise can be a fifth of the gap.

What is left is on 500 positive records. There the least noise that a challenge can have, a σ of 6.3, moves AUROC by about 0.02, and `challenge check` warns of that. On so few positives, the template's noise has these figures left out (W1). Intervals allow for some of the blur (W30).

## Tests
`trial.TestFiguresAreScikitLearnsInTheBinsOfAChallengeWithNoise` is expected to fail. `metrics.TestBinsForNoiseShowAShrunkModelOfACommonOutcome` was seen to fail with the earlier spacing.

## Cost
Noise in AUROC is 3% larger: at worst 0.00193 in `score.TestErrorAndCoverageAtFullSize`, whose limits are as they were.

## What was tried and failed
Moving a tenth of the bins to the highest risks still missed on a rare outcome, and then on a common one too. More bins add noise: at 32, noise alone takes 0.0019 of the 0.002 that `score.TestErrorAndCoverageAtFullSize` allows.
Four other spacings were tried on two seeds. That of exact counts did best, and still missed average precision on 3 of 80 models, by up to 0.012, while its noise was 0.0024.
The earlier one missed on the second seed by more: 0.006 of AUROC, and 0.033 of average precision. No stop was built: a sample without labels does not show that an outcome is rare.
More bins have since been tried, in the same spacing, on the first seed and before noise. Of 40 models, 4 missed with 32 bins, 1 with 40, and none with 48 (at worst 0.0018 and 0.0075) or 64.
On all eight seeds, 48 bins in that spacing still missed 5 figures. Only 48 in the spacing of exact counts missed none. That spacing alone raises the noise in AUROC to 0.00235, and by a third on a rare outcome.
Noise in accuracy grows with the root of the bins, and so passes its limit of 0.001 from 38 on. Such bins would add far more error than they take away, and good models would lose their ranks to it.

A search of a thousand spacings of 32 bins, within the limit on noise, cut the misses from 15 to 6 on the four seeds that it saw, and only from 16 to 15 on four others.

Leaving figures out by what the table shows was tried too. For AUROC, three standard deviations of the order within bins caught all 9 misses among 140 models at 0.5%, and left out 57. The same rule takes the AUROC and the rank
from an ordinary model in a challenge with noise on under 2,400 records, or under 8,000 at a prevalence of 5%. For average precision, the loosest rule that was tried caught all 19 and left out 43,
and also left out 5 of 20 models on 3,000 positive records, none of which missed. Neither was kept.

## Attempts to break the fix
The new spacing was run on 38 other made-up models. It missed the limit on AUROC where most patients have the outcome: [W100](W100-an-outcome-that-most-have.md).
