# F484: a subgroup's summed figure was shown mostly when noise had shrunk it

**Status:** fixed

**Found by:** the search of [F483](F483-a-figure-loses-its-range-beside-other-tables.md).

**Upgrade:** In version 3, a summed loss or a difference has a wider interval where its number of records has much noise. Older scores get errata.

## How it showed
A subgroup's clipped MAE of 1.27 was shown as 0.3 to 0.6, and 8 of 29 intervals missed. With an HD95 that was shown in one score of 20, all 107 did.

## Cause
A sum is divided by a number of records that has noise too. Draws that inflate it both let the figure through and make it small and sure. The ranges of version 3 reached only the figures of tables.

## Fix
The interval holds Fieller's range of the quotient, over as many deviations as a table's figure would get.

## Cost
As for F483.

## Tests
`metrics.TestASummedFigureCoversThoughNoiseInflatesItsRecords` failed without the fix.
