# W250: a long tail in the program's own bins had a good model listed last

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W230.

## How it showed
After [W230](W230-one-long-bin.md), 31 more of 2,400 honest settings in the program's bins had no rank by any error, and were listed below a blind model. Most had an R² of over 0.9, and a long tail or a narrow range.
Errors that had been left out were now given unranked, and one RMSE was over three times the true one.

## Cause
The test on squared errors made the bins wide for every figure. A few records past the sample's greatest prediction can fail it, and those hardly move the MAE, which ranks by default.

## Fix
That test applies only to RMSE and R². In bins with spares, or with noise, those two are left out, as when the spare bins could decide them. In other bins they are given with their bounds and no rank.

## Tests
`metrics.TestALongTailInTheProgramsBinsCostsAGoodModelOnlyItsSquaredErrors` was seen to fail without the fix. W230's test passes as it was. In the 2,400 settings, as many errors are unranked as before W230.

## Cost
If a challenge ranks by RMSE or R², such a model is still listed last, as it is for records in the spare bins, but no blind model is then ranked. A team's bins that have spares and one long bin get no RMSE, where W230 gave one with no rank.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading ran 396 cuts of 12 real columns, with samples of 100 to 1,000, against scikit-learn. None lost its place by MAE, and 7 did by RMSE. One MAE was 2.3% off, and two RMSEs up to 2.7%.
On 3,456 made-up settings it found [W270](W270-a-spare-bin-overstated-an-rmse.md), and confirmed [W271](W271-bins-far-wider-than-a-narrow-range.md) and [W272](W272-a-blind-model-ranked-above-unknown-errors.md).
With those fixed, 100 have no place by MAE and 256 none by RMSE, nearly all with a very long tail. `make test-outcomes` passed.
Its author saw 44 of the 2,400 settings unranked both before W230 and now. In 34 of those the truth's range is about 1% of its size or less, and the bins reach further than that.
