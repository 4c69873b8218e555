# F426: predicted classes passed for a model's risks

**Status:** fixed

**Found by:** an independent attempt to break the fixes of F311 and F462.

## How it showed
A model with an AUROC of 0.813 was published with 0.765 when `--risks` had its classes, 0.615 when they had one decimal, and 0.710 when they were spread evenly.

## Cause
Only the least and the greatest given risk were held against the sample, and the check of [F462](F462-another-models-bins.md) ran only for `--bins`.

## Fix
Bins that are fitted to given risks pass that check too, in the Go package as well. With `--refit`, the earlier score places the cuts, so they do not.

## Cost
A handful of risks can now be too few. Forests and boosting that knew the sample by heart, with risks from other records, were not stopped in 48 settings.

## Tests
`trial.TestGivenRisksAreStoppedUnlessTheyAreLikeTheModels` was seen to fail without the fix, and the case that first showed it now passes. `tallyboard.TestAnEntrysRisksPlaceItsBins` gave risks that were not its model's, so it now wants them refused, and then placed with `Force`.
