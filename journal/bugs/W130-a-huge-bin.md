# W130: a team's own huge bin flattered its errors

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W56.

## How it showed
A team supplied an inner bin that reached to millions, with a low value. One prediction in 5,000 was twenty times too large, and its RMSE was given and ranked as 10.1 for a true 39.4, marked only as blurred.

## Cause
[W56](W56-a-rare-wild-prediction.md) looked only at the outer and the spare bins.

## Fix
Every error, clipped or not, is left out if a record may lie in an inner bin that reaches further from its value than the grid is long. With noise one always may. The score is listed last.
A bin that is wide, but less so, counts in the estimate of [W105](W105-errors-of-very-good-models.md).

## Tests
`metrics.TestAHugeBinFlattersNoError` was seen to fail without the fix.

## Cost
A model whose predictions run many times past the truth's range may have no errors, where it had very bad ones.

## What was tried and failed
Nothing.

## Attempts to break the fix
Bins that are wide but not huge still flattered a model, and the fix left out a figure that must be given for a team's own bins. Both were run, and are [W170](W170-wide-bins-take-a-place.md), which replaces that part of the fix.
