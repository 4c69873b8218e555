# F314: the encoder read 250.000 as 250

**Status:** fixed

**Found by:** an independent test of models and records.

## How it showed
In a file between semicolons, an unused column with the code 250.1 made `tallyboard.encoders` take thousands for decimals.

## Cause
`records.Cells` does not know which columns a challenge uses, and let any settle the decimal mark.

## Fix
There, each column must settle its own.

## Cost
A column whose every number has three decimals, and is from 1 to 999, is refused unless commas part the cells.

**Upgrade:** embed again any table between semicolons or tabs that has thousands separators.

## Tests
A case of `records.TestCellsAreTheSameHoweverTheTableWasSaved`. It has not been run without the fix.
