# W41: a Parquet duration was read as its ticks

**Status:** fixed in pass 1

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
