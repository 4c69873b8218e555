# W105: rounding to the table could put a very good model's MAE far too high

**Status:** fixed in pass 2

**Found by:** a trial as a new user.

## How it showed
In [a trial as a new user](../2027-01-05-new-user.md), boosting on the prices of diamonds had an MAE up to 8% too high, and was ranked by it. In a simulation with exact counts and the default table, it was 30% at an R² of 0.998,
and 14% at an R² of 0.91 that was due to a few far misses. On real columns that a model all but knows, it was 35% and more, and in the table for noise up to 280%.

## Cause
Truths are rounded to 64 points, and predictions to 64 bins that were spaced otherwise. That adds an error of its own, and [W30](W30-blurred-times-and-numbers.md) only widened the interval for it.

## Fix
- A model whose predictions are spread through most of the grid gets the rows themselves as its bins (`binning/rows.go`). The table then counts a step for each border that a miss crosses, which is right on average
  however small the miss is. Nothing is subtracted. On 18,000 diamonds, XGBoost, LightGBM and a forest are now within 0.6%.
  Through the Python package, on 6,000, the last two were within 0.2%. XGBoost was listed first with its MAE left out, though that would have been within 0.3%.
- `metrics/rounding.go` estimates what rounding can still do, chance included. Past 2%, an MAE or an RMSE is left out, and a clipped one past about a tenth. So is an R² that could be off by 0.01, or 0.06 if it is clipped.
- Such a score has no rank, and [keeps its place](W131-too-fine-and-listed-last.md). The trial warns, and [does not stop it](W132-stopped-for-knowing-its-sample.md).

Of 108 models on 18 columns of five real tables, many of them near perfect, 46 had an MAE in the default table, each within 2%. The limits were set with those in view.

## Tests
`metrics.TestTheErrorOfAVeryGoodModelIsCloseOrLeftOut` lost its mark. It, `TestAnErrorIsWithinItsLimitOrLeftOut` and `TestAVeryGoodModelHasAnMAEInTheDefaultTable` were seen to fail without the fix.
`TestNoBinsGiveATeamALowerMAEThanItsModelHas` guards against a team's gaining by the rows.

Tests that changed:
- `metrics.TestIntervalsHoldTheExactFigures` reads the figures before any is left out, so it still checks every interval that it did.
- The number in `metrics.TestEachKindOfTargetAgreesWithItsReferenceLibrary` now has the resolution of 1 that its truths have, as its time already did. Without that, five records cannot be told from rounded ones.

## Cost
A model has no MAE or RMSE from an R² of 0.93 to 0.98, and sooner with a long tail or on a few hundred records. Many of those figures would have been close. With noise that is from 0.85 to 0.93, and sooner with a long tail.
It holds for bins that a team supplied too, since a score does not say who chose them. The rows as bins can be a little worse for RMSE, where a few are joined.
A file that rounds its own outputs to the grid gets the MAE of the model before that rounding, which its team could have sent. Under 16 bins, which only an organiser can ask for, errors are given however coarse they are.

## What was tried and failed
Stopping a model for its gap on the sample would stop ordinary ones, which know the sample by heart. Subtracting the rounding would let a team gain by claiming wide bins.
An estimate that took misses to be spread evenly about 0 said 2% where a model that is mostly exact lost 6%. The 16 bins that go with noise are too few to be its 24 rows.

## Attempts to break the fix
600 fresh models on 50 columns of real studies, from ordinary to near perfect, were run against scikit-learn. In the default table all 144 with an R² under 0.85 had both errors, and about three in four from there to 0.97.
Of the 613 errors that were given, 13 were over 2% off, by [W171](W171-truths-rounded-down.md) and [W173](W173-an-error-on-few-records.md). A team was [not told](W172-no-word-of-the-ranking-figure.md) if only its RMSE would be left out.
A grid of 128 steps gave more errors on those columns, but cannot have its rows as bins, and lost the three of `TestAVeryGoodModelHasAnMAEInTheDefaultTable`. So the default stays, but with two or three subgroups it is now 48 by 48, not 32 by 32.
The changed tests were read against their earlier text. `TestIntervalsHoldTheExactFigures` no longer required that a figure be given, and now does again for an ordinary model.
