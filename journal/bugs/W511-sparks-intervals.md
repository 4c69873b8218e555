# W511: a duration that Spark wrote was read as microseconds

**Status:** fixed in pass 4

**Found by:** an independent test of the clients and the readers of files, on real nodes.

## How it showed
In Spark, one date less another is an interval. A hospital enrolled such a column as its times of follow-up, with no warning, and three days were read as 2.592e11.
With one such hospital of five, a C-index of 0.672 was published for a true 0.703. The guide says that durations are refused.

## Cause
Spark stores an interval as a bare integer, and names its type only in a schema of its own in the file's footer. We read only Arrow's.

## Fix
That schema is read too, and a wanted column of intervals is refused.

## Tests
`records.TestSparksIntervalIsNotReadAsItsMicroseconds`, seen to fail without the fix. The first case was run again with a file from Spark, and the hospital refused it.

## Cost
Such a file must be saved again with numbers.

## What was tried and failed
Nothing. A writer that marks its durations nowhere leaves nothing to tell them by.

## Attempts to break the fix
An independent attempt on real nodes saw five kinds of interval from Spark refused, and durations from Polars, DuckDB and fastparquet, while days that Spark or pandas had converted were taken.
Days that pyarrow had converted were refused, since it keeps Spark's old schema in the footer.

Such a file cannot be told from a copy that was not converted, so it is still refused. The error now says to save it without that schema.

An independent attempt followed that advice with pyarrow, and the file was taken. The other files were refused or taken as before.
