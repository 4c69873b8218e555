# W720: a withdrawn patient counted as one on whom the model was perfect

**Status:** fixed

**Found by:** an attack as a team, which noted it for masks.

## How it showed
With 50 of 2,000 patients withdrawn, a Dice of 0.3 came out as 0.3175. So did the surface Dice. HD95, a summed Brier score, log loss and cost, and a number's clipped MAE and mean error were each 2.5% too near 0, and its RMSE half as much.
Figures from tables, those of subgroups and those of pairs left the patients out, and were right.

## Cause
A sum over all the records was divided by the number enrolled, and a withdrawn record added the best value to it.

## Fix
Where the terms allow withdrawals, one more sum counts those who remain, with noise, and readers divide by that. [The journal](../2027-01-08-a-patient-withdraws.md#the-divisor-of-a-sum) has the options.
It is over all hospitals, and within the same budget: at ε = 8, all of a challenge's scores together give it to no better than one patient.

## Tests
`score.TestASummedFigureIsThatOfThePatientsWhoRemain`, `counts.TestWithdrawingCostsNoMoreThanIsChargedForAScore` and `privacy.TestABudgetThatIsSpentOnSumsKeepsItsDelta`.
