# W91: a Parquet column of pandas' periods was read as their ordinals

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of W41.

## How it showed
In an attempt to break [W41](W41-parquet-durations.md), the year 2020 was read as 50.

## Cause
A period is stored as a plain count from 1970. Only the metadata of its field in Arrow's schema says what it is.

## Fix
The reader looks there too, and refuses a wanted column of periods.

## Tests
`records.APeriodIsNotReadAsItsOrdinal`, which was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
Files that pyarrow wrote with periods as a column, as the index and with gaps, and with durations as categories, were all refused. It cannot write periods as categories.
