# W380: some 32-bit integers from DuckDB were silently read as other numbers

**Status:** fixed in pass 3

**Found by:** an independent attempt to break the fix of R164.

## How it showed
An attempt to break [R164](R164-a-parquet-reader-beside-a-heavy-model.md)'s fix compared random Parquet files with the values that were written. Some from DuckDB 2.0.1, with `PARQUET_VERSION v2`, were read
without an error, and nearly every value of one column was wrong. The reader before that fix gave the same. DuckDB and polars read those columns rightly, and pyarrow refuses them.

It takes an `INTEGER` or `UINTEGER` column with many different values, of which some are 2^31 or more apart. Hashed ids are like that, and so is a column that marks a gap with the least integer.

## Cause
DuckDB takes the differences of such values in 64 bits, and packs them in 33, which the format forbids. The library unpacks them into 32 without a check.

## Fix
Every reader refuses a column of 32-bit integers that DuckDB wrote as deltas, unless the statistics of each row group show that its values are under 2^31 apart. Those never need 33 bits.
The error says to cast the column to `BIGINT`, or to use version 1, which is DuckDB's default.

## Tests
`records.TestDeltasOfOver32BitsAreNeverReadAsOtherNumbers` was seen to fail without the fix, where 71, 72 and 73 were read as 353, 354 and 355. It also reads values that are just near enough.

## Cost
A column whose values are that far apart, but whose differences happen to fit, is refused too. A hospital that enrolled a file that was misread finds it refused, and the corrected one has another commitment.

## What was tried and failed
Decoding in 64 bits would give the right values, but the library lets no standard encoding be replaced.
Refusing such columns from every writer would shut out sound files, such as pyarrow's. So another writer with DuckDB's fault would not be noticed. None of the three others that were tried has it.

## Attempts to break the fix
Only by its author so far, with more random files from DuckDB. Each was refused or gave the values that were written.

An independent review found no wrong value in 400 files from DuckDB 2.0.1, with version 2 and dictionaries of at most one entry. They had all eight types of integer, at both ends of each range, with nulls, and with spans of 2^31 − 1 and 2^31 among others.
366 gave the values that were written, and 16 got this refusal. The other 18, all `UINTEGER`, were refused with [R232](R232-an-error-quotes-a-parquet-cell.md)'s error.

In pass 4, 400 more files from DuckDB 2.0.1 had integers of up to 64 bits, floats and text, in several row groups, of which some held only nulls. 382 gave the values that were written, as 32-bit floats, and 18 of `INTEGER` got this refusal.
