# K10: withdrawals let two scores be subtracted

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. Someone who knows when and where patients withdrew can subtract scores and learn roughly how a model did on those patients together, so tell nobody outside of a withdrawal.

**Found by:** a review of the known limits.

## How it showed
Scores from before and after up to 100 withdrawals give a model's accuracy on those patients within a few points, to someone who knows when they withdrew.

## Cause
Scores from before stand for good, and later ones must lack those patients.

## Fix
None is possible while both of those are promised: the difference of the two expected sums is just those patients' counts. Only noise hides it, and each patient stays within the budget.
Noise that hid a hundred patients as well as it hides one would be a hundred times as wide. The organiser's remedy is a small `withdrawals`, and the template has 10.
That a patient really asked cannot be proved either, since only the hospital knows its patients.

## The attempt
Noise that grows with the number who may withdraw was simulated, as Gaussian noise on one count. One team of twenty spent its part of ρ = 1 on a score before and one after, 100,000 times, on a true accuracy of about 0.8.

| withdrew | noise on a count | median error of their accuracy |
| --- | --- | --- |
| 10 | 4.5, as today | 0.20 |
| 100 | 4.5, as today | 0.04 |
| 100 | 447 | 0.27 |

That hides them, but a count over 10,000 records is then off by 4.5 points of accuracy in that team's only two scores. It was not kept.

## Tests
`enrolment.TestOneTeamInTwentyCannotMeasureAModelOnThePatientsWhoWithdrew` works the bound out from the default budget, and is expected to fail.
