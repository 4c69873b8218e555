# F571: true risks were refused if a sample's one-hot columns were shuffled together

**Status:** fixed

**Found by:** an independent test of the fix of [F514](F514-true-risks-on-a-shuffled-sample.md).

## How it showed
F514's model, with three one-hot columns for a ward, was refused with its true risks if the sample's shuffle left each patient one ward. Version 2 scored it rightly.

## Cause
A sample counted as whole if most of its columns were correlated, and those of one category always are.

## Fix
Two columns that are never both above their least values may be one category's. A column that is correlated only with such partners now counts neither way.

## Cost
A whole sample that only its one-hot columns showed to be so gets the milder check of a shuffled one.
Other columns that are shuffled as one, such as a measure and its square, are [F651](F651-shuffled-samples-that-passed-for-whole.md).

## Tests
`trial.TestOneHotColumnsDoNotShowThatRecordsAreWhole` was seen to fail without the fix.
