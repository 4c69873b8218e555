# R230: a hospital refused an ordinary wide file from pandas, and asked for what cannot be done

**Status:** fixed in pass 3

**Found by:** an independent attempt to break the fix of R164.

## How it showed
pandas saved 200 patients by 20,000 genes, of which a challenge uses 500. Before [R164](R164-a-parquet-reader-beside-a-heavy-model.md)'s fix, a hospital's reader took 57 MiB for it.
After, it refused the file for its "many row groups", and asked for larger ones. The file has one.

## Cause
That fix refused any footer of over 8 MiB. pandas describes each column twice more in text, which made 10 MiB. Such text takes a reader far less than the entries for row groups do.

## Fix
A footer may have 16 MiB if its row groups have at most 32,768 columns together. They are counted without keeping them. The error also says to leave out the columns that are not needed.

## Tests
`records.TestALargeFooterIsReadOnlyIfItDescribesFewColumns` was seen to fail without the fix. It has a file on each side of that count.
`records.TestAFooterThatWouldFillAHospitalIsRefused` was not edited, but takes its size from the constant, and so now has a footer of over 16 MiB.

## Cost
None was seen. Five files with footers of 10 to 15.7 MiB took the reader 57 to 124 MiB, which is under R164's 158.
A file from pandas with over some 31,000 columns is still refused, though one with 60,000 was read in 130 MiB before R164's fix.

## What was tried and failed
Nothing.

## Attempts to break the fix
Only by its author so far, with those five files.

An independent review tried 11 hostile footers, each at 8 and 16 MiB: false lengths of lists, maps and text, millions of empty row groups, and deep nesting. Each was refused in under 2 s, and the parent never crashed.
Deep nesting took up to 798 MiB at either size, which is [X140](X140-a-deeply-nested-footer.md). Of the rest, 10 million empty row groups took 284 MiB, and the others at most 64. A sample is too small for such a footer, so only the operator's own file can have one.

`TestAFooterThatWouldFillAHospitalIsRefused` failed when the limit of 16 MiB was taken out. Alone it is weaker than it was, since a footer of 8 MiB of text is now read on purpose.
The new test holds the old limit for dense footers, and failed when the count was taken out. Both followed the constants, as the old one did, and passed with a limit of 64 MiB, so they now name their sizes.

In pass 4, 13 tables of 20,000 or 30,000 columns came from pyarrow, with and without page indexes, and from fastparquet, polars and DuckDB. Ten, with footers of up to 15.4 MiB, gave the values that were written, within 71 MiB.
The other three had long names and footers of over 16 MiB, and were refused in the stated words.
