# R231: a long row group of up to 8 columns was never staged

**Status:** fixed in pass 3

**Found by:** an independent attempt to break the fix of R164.

## How it showed
The bounds say that a row group of over 2 million values is read one column at a time. A file from fastparquet, of 8 million rows by 6 doubles, was not, and its reader took 767 MiB.

## Cause
[R164](R164-a-parquet-reader-beside-a-heavy-model.md)'s fix counted at most 262,144 rows of a group, as the most that a page spans. fastparquet's pages span the whole group.

## Fix
All the rows count. That file now takes 327 MiB, which is within the 70 bytes for each record that the bounds allow.

## Tests
`records.TestALongRowGroupOfFewColumnsIsStaged` was seen to fail without the fix. It checks the choice, and does not measure memory.

## Cost
Such row groups now take 4 bytes of the data folder for each value while they are read, as wider ones do.

## What was tried and failed
Nothing.

## Attempts to break the fix
Only by its author so far, with random files of 3 features on both sides of the threshold.

An independent review found nothing, by reading. The new condition multiplies nothing, and a false number of rows is refused before anything is staged if it would pass the table's room. No memory was measured.

In pass 4, 12 files from four writers had doubles, large integers, truth values and nulls, in 2.5 million rows or just on either side of the threshold. Each gave the values that were written, within 92 MiB.
