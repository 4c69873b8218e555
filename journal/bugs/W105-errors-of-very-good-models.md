# W105: rounding to the table can put a very good model's MAE far too high

**Status:** open. If most of a model's misses are no larger than a step of the table, its MAE is too high, by 8% on a real table and by 30% or more in simulations, and is still given and ranked.

## How it showed
In [a trial as a new user](../2027-01-05-new-user.md), boosting on the prices of diamonds had an MAE up to 8% too high, with a warning to rely on its interval. Tried again, it was 3.4% and 3.9%, and each interval held the true figure.
In a simulation with exact counts and the default table, it is 30% at an R² of 0.998. It is 14% at an R² of 0.91, if that is due to a few far misses, which breaks the promise of 2% up to an R² of 0.95.
The same trial's RMSE that was 1.7% too low is within that promise.

## Cause
Truths are rounded to 64 points, and predictions to 64 bins. That adds an error of its own, and [W30](W30-blurred-times-and-numbers.md) only widened the interval for it.

## Fix
None. An organiser who expects such models should raise `steps` and `bins`.

## Tests
`metrics.TheErrorOfAVeryGoodModelIsCloseOrLeftOut`, which is marked as expected to fail.

## Cost
None.

## What was tried and failed
Stopping a model for its gap on the sample, as for a C-index, would stop ordinary ones. A default XGBoost that was fitted on a challenge's sample knows it by heart. On two real tables its gap there
was 18% and 27%, and on the hospitals' records 0.1% and 0.2%. Leaving the figure out would take the rank from the best models, and subtracting the rounding would let a team gain by claiming wide bins, as W30 says.
