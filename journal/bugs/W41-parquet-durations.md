# W41: a Parquet duration was read as its ticks

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A stay of one day was read as 86,400, or as a million or a billion times that, by the writer's version.

## Cause
Parquet has no such type. Arrow stores a plain integer, and says what it is only in its own schema, among the file's metadata.

## Fix
The reader looks there, and refuses a wanted column of durations, as it does one of dates.

## Tests
`records.ADurationIsNotReadAsItsTicks`, on the metadata that pyarrow writes. It was seen to fail without the fix.

## Cost
A file whose Arrow schema is damaged is refused.

## What was tried and failed
Nothing.

## Attempts to break the fix
Thirteen files from pyarrow were read. Durations were refused as categories, as an index and in format 1.0, and so were dates and decimals. Periods were not: see [W91](W91-periods-as-ordinals.md).
A file that is written with `store_schema=False` says nowhere that its integers are ticks, so they are read as they are.

No reader can mend that, since such a file is the same as one of plain integers, and pyarrow itself reads integers back. No writer but DuckDB is known to pack deltas in 33 bits.
