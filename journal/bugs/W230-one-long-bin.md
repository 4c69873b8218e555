# W230: one long bin hid most of a squared error

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W200.

## How it showed
In an attack on [W200](W200-bins-beside-the-spares.md), one prediction in 400 was far too high, and the team's last bin before the spares held those at a usual value.
An RMSE of 6.47 was given as 4.29, and an R² of 0.64 as 0.84, with a rank.

## Cause
Bins were wide only if they could hide a share of the mean absolute error. A few records are little of that, and can decide a squared one.

## Fix
Bins are also wide if their reach past three steps of the grid could hide both 8% of the model's squared error and 2% of the truth's variance. The errors then have their bounds, and no rank.

## Tests
`metrics.TestOneLongBinGainsAModelWithAFewWildPredictionsNoPlace` was seen to fail without the fix.

## Cost
Of about 3,600 honest settings in the program's bins, one passed that limit: costs with a long tail, in bins from a sample of 100. It had no RMSE before either, and now loses its place too.
Bins that a team builds for it can still hide 0.02 of R², which was up to 13% of the RMSE of a model with an R² of 0.94. The figure's bound holds.

## What was tried and failed
The limit of the spare bins, which is tighter for a very good model, took the place from 37 honest settings. Leaving out only the RMSE past 8% or 16% of the squared error, whatever the variance,
took it from the honest model of `board.TestAModelThatIsFinerThanItsTableKeepsItsPlace`.

## Attempts to break the fix
By running 2,400 honest settings before and after it: 31 more lost their place by every error. That is [W250](W250-a-long-tail-lost-a-good-model-its-place.md), since which this test applies only to RMSE and R².
