# W430: the finest bins went to risks that no record can have, and average precision was 0.021 off

**Status:** fixed in pass 4

**Found by:** a trial as a new user.

## How it showed
Two logistic regressions were fitted on a public sample of 1,200 emails, and scored with default terms and exact counts on 2,721 others. Their average precision was published 0.011 and 0.021 too low, with no refusal.
The gaps on the sample were no more than chance could give.

## Cause
Bins are also fitted to made-up records, which are stretched about the mean. A length with a long tail so often went below 0. The shortest emails have the highest risks, so the made-up ones had higher risks
than any real one can. The highest 40 of the 128 bins stayed empty, and the 149 real records with the highest risks shared two.

## Fix
A made-up record keeps its real value where the stretched one is below 0, and the sample has none that is. With noise, that holds only for a feature whose standard deviation is over three quarters of its mean.

## Tests
`trial.TestBinsAreFineWhereRisksCrowdUnderTheirCeiling` was seen to fail without the fix, with an average precision of 0.276 for 0.393. So was `TestRisksThatCrowdUnderTheirCeilingAreStoppedOrRightInTheBinsForNoise`, with 0.249.
The two regressions are now within 0.002 and 0.005.

## Cost
Many models get other bins than before. Six kinds were fitted on 13 real tables, and the library's risks on other records were counted in the bins from before and after. These are the mean gaps of 78 models, with exact counts:

| sample | bins | AUROC, before and after | average precision | models that missed a limit or were stopped |
| --- | --- | --- | --- | --- |
| 1,200 | the default | 0.00027, 0.00020 | 0.0009, 0.0006 | 1, 0 |
| 200 | the default | 0.00014, 0.00014 | 0.0005, 0.0004 | 0, 0 |
| 1,200 | 32 | 0.00075, 0.00068 | 0.0017, 0.0014 | 5, 2 |

The two that now miss in 32 bins had not before. Both are on 262 positive records, where the order within so few bins can do that ([W31](W31-bins-with-noise.md)).

## What was tried and failed
With noise too, the fix was at first for every feature. In the study of the bins for noise, one model of 40 then missed, by an AUROC 0.0021 off on 500 positive records. That test was left as it is,
and the fix narrowed to longer tails than the study has. The three quarters were not measured.

A feature with another bound than 0, on which under a tenth of the records lie, could still be stretched past it. That was [W460](W460-bins-beyond-other-bounds.md).

## Attempts to break the fix
First by its author, in the table above and in [the trial as a new user](../2027-01-05-new-user.md).

An independent attempt ran the trial with and without this fix and the new limit of [W402](W402-the-integer-model-merged-bins.md), and held the integer model's figures on other records against the library's. It had 604 models of up to 20 kinds, on 13 real tables and 32 made-up ones, with samples of 60 to 2,500.
The made-up features were long-tailed, near the three quarters, often 0, whole, negative, missing, constant or categories. **It found no family of models that got worse.**

| bins | missed a limit with no refusal, before and after | stopped, before and after |
| --- | --- | --- |
| the default for exact counts | 2, 0 | 0, 2 |
| the 32 for noise | 34, 22 | 7, 4 |

One model that is newly stopped, with exact counts, would have been within its limits. Some of the 22 had not missed before, by an AUROC up to 0.0026 off; the worst of all is 0.0036, as it was.
Those were counted before noise, and without the rule that leaves out an AUROC whose bins are too wide, so some would not be published. Many have over 1,000 positive records, which is more than [W31](W31-bins-with-noise.md) speaks of.

In 24 more tables, the highest risks were at rare negative values that the sample lacked. None missed, but in the bins for noise two gaps in average precision grew from about 0.001 to 0.009.
The same length as in the tests, negated or with 100 added, was as far off as before the fix ([W460](W460-bins-beyond-other-bounds.md)). Times and numbers as targets were not tried.
