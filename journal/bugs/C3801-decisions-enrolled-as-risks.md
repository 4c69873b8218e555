# C3801: a hospital could enrol a model's decisions as its risks

**Status:** fixed

**Found by:** an independent test, which followed the guide to a validation.

## How it showed
A file with 0 or 1 for each patient in the column of risks passed on default settings, with only a note that a model could recognise the hospital. Its patients would have been counted in the lowest and highest bins, in a study's only score.

## Cause
Both values are on the scale, and the check for another unit passes a median of 0.

## Fix
A column with only 0 and 1 is refused where the public sample keeps to that range and has its median inside it. `unusual_columns` overrules that, as it does the other mismatches.

## Tests
`records.TestOnlyAnEmptyColumnOrAnotherUnitIsAMismatch`.
