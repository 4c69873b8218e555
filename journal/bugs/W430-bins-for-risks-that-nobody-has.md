# W430: the finest bins went to risks that no record can have, and average precision was 0.021 off

**Status:** fixed in pass 4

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
and the fix narrowed to longer tails than the study has. The three quarters were not measured, and no real table was tried with noise.

A feature with another bound than 0, on which under a tenth of the records lie, can still be stretched past it. No such table was seen to miss a limit.

## Attempts to break the fix
Only by its author, in the table above and in [the trial as a new user](../2027-01-05-new-user.md).
