# W31: the 32 bins of a challenge with noise can miss the limits on a rare outcome

**Status:** fixed. A score's figures are those of the step model, so bins move none of them, and the model without bins gets an enclosure. With noise, a challenge has as few bins as suit it.

**Found by:** a search for wrong figures.

## How it was closed
By [figures that are true by construction](../2027-01-08-figures-of-the-step-model.md), which changed the promise. `metrics.TestWithNoiseIntervalsAndEnclosuresHoldInFewBins` holds it.
Scores of version 1 keep their figures. The fixes and tests below are those of version 1, and left this: With noise and only a few hundred positive records, bins alone can, for about one model in 40, move AUROC by 0.0025 or average precision by 0.012, and AUROC by 0.005 on the smallest real tables; the noise is then larger still.

## How it showed
The study of bins, once it was held to its limits at 32 bins, missed on 5 of 40 models. All were at a prevalence of 0.5%, with 500 positive records.

## Cause
Every bin adds noise, so there are half as many, and few at either end. A sample of 2,000 has ten positives, so the trial cannot measure the gap.

## Fix
In part. More of the bins follow plain quantiles, and the highest risks. Over 320 models on eight seeds, the figures that missed fell from 31 to 14, and the worst gap in AUROC from 0.0063 to 0.0034.
The spacing was chosen on those same models. All 180 with 1,000 positive records or more are now within the limits. Before, three missed at a prevalence of 50%, where noise can be a fifth of the gap.

What is left is on 500 positive records. There the least noise that a challenge can have, a σ of 6.3, moves AUROC by about 0.02, and `challenge check` warns of that. On so few positives, the template's noise has these figures left out (W1). Intervals allow for some of the blur (W30).

The second pass found that most misses were no chance. Average precision was always too low, since the top 2% of the records had about five bins, and three or four more lay empty above them.
The bins that halve the records now keep to the top 7%, and a model whose risks vary by more than their mean gets more of them. Under a mean risk of 8%, the others move to plain quantiles.
The spacing was chosen on eight seeds, and then measured on eight others, with 640 models:

| figures that missed | before | after |
| --- | --- | --- |
| on the seeds that it was chosen on | 36 | 3 |
| on the others | 32 | 5 |
| the worst gaps there, in AUROC and in average precision | 0.0026 and 0.033 | 0.0025 and 0.012 |

On the others, the gain is all in average precision, with 30 misses before and 2 after. AUROC missed twice before and three times after. Four of the five are among the 160 models with 500 positive records, and one has 2,000.
In AUROC, what is left is mostly the chance order of the positives within bins, which no table shows ([W43](W43-bins-on-few-records.md)).

## Tests
`trial.TestFiguresAreScikitLearnsInTheBinsOfAChallengeWithNoise` has lost its mark, and has the same seed and limits. `TestFiguresOfFewPositivesAreScikitLearnsInTheBinsForNoiseOnAnySeed` takes the worst of the 16 seeds, and is expected to fail.
`metrics.TestBinsForNoiseShowAShrunkModelOfACommonOutcome` was seen to fail with the earlier spacing.

## Cost
Noise in AUROC is at worst 0.00199 in `score.TestErrorAndCoverageAtFullSize`, whose limits are as they were. It was 0.00193 after the first pass, and 3% less before that.
At prevalences of 2% and less, the second pass made it 10% to 13% larger, and at 30% about as much. That is more error than the bins caused, but the intervals allow for it in full.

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

No figure from the table can keep the limit here. A report shows nothing of the order within a bin, which is all that differs between a panel that misses and one that does not, and noise is added to hide just such differences.
On small real tables, with noise of 0.014 to 0.044 in AUROC at the least, that order moved it by up to 0.005. The rule of [W140](W140-low-risks-without-labels.md) goes by the average loss, and so does not see it.

No single spacing did as well within the limit on noise: the best of two searches missed 2 and 7 of 160 at 0.5%, with 15% and 8% too much noise at a prevalence of 20%.

The same rule was measured again before noise, in today's spacing. Two deviations caught none of 60 misses. Three caught 58, and left out all 1,000 figures on 1,000 records at about 30%, and 218 of 300 on 8,000 at about 4%.
The deviation that it judges was about a fiftieth of that of the least noise.

**No fix is left to try.** A figure can only be made nearer or be left out, and the third pass found no way of either that is not above. The finer tables that helped exact counts add more noise here than they take blur away.
A floor on records is the rule of three deviations, since that deviation follows from the size of each class. It would take the AUROC from ordinary challenges for an error that is a fiftieth of their noise, and the open test asks for the figure.

## Attempts to break the fix
The new spacing was run on 38 other made-up models. It missed the limit on AUROC where most patients have the outcome: [W100](W100-an-outcome-that-most-have.md).

In pass 4, the attempt on [W430](W430-bins-for-risks-that-nobody-has.md) found 22 of 604 models past a limit in the bins for noise, many with over 1,000 positive records. It did not count how many of those figures are withheld.
