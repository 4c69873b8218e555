# F261: the cap on R² cuts a true figure, and the worse model wins

**Status:** fixed

**Found by:** an independent test of version 3's figures.

## How it showed
A model drew on a rare flag that the challenge's sample lacked. Its R² of 0.074 was published as 0.023, and a model with a higher RMSE came first. On whole numbers, 0.224 became 0.0085. No release had this.

## Cause
The first fix of [A3](A3-r2-from-a-coarse-grid.md) held R² to twice what the bins' values explain. Bins that were fitted to other records can explain almost nothing of a good model.

## Fix
That cap is gone. R² is held to 0 only if the counts are those of a constant: the bins that hold records have one value, and the errors in falling order match the truths in rising order for some one prediction.
Any other R² is the counted squares over the table's variance, as in version 2, and so follows RMSE.

## Cost
The grid still moves that variance, alike for every model: by up to 0.05 of R² in the test, whose sample lacks the tail. A model that is nearly but not quite constant can thus get a little over 0. The interval allows for it.

## Tests
`score.TestR2DoesNotRestOnTheBins`. `score.TestNoModelThatIgnoresThePatientHasAnR2Above0` is unchanged.
