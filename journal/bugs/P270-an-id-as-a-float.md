# P270: the same patients were enrolled twice if one file wrote their ids as floats

**Status:** fixed in pass 4

**Found by:** an independent test of the hospital's node, on real nodes.

## How it showed
pandas writes an id as 1000.0 once its column has had a gap. A later extract of the same 300 patients then enrolled in an unrelated challenge, with no warning. Saved as Parquet, it was refused. That breaks D60.

## Cause
Ids in a CSV file were compared as text.

## Fix
An id that is a whole number is compared without zeros in front, or after a point. Commitments are unchanged.

## Tests
`records.TestAnIDThatIsANumberIsTheSameInEachSpelling`, seen to fail without the fix. The first case was run again, and the file was refused.

## Cost
A hospital at which 007 and 7 are two patients must put a letter before its ids.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes saw ids refused that had a point or zeros in front, and other ids taken.
The same patients still enrolled twice from a CSV file in which Spark had written 40012345 as 4.0012345E7.

An id with an exponent is now read too, if it has a point or a plus sign. The test has Spark's spelling and R's, and Spark's file was refused on real nodes.

An independent attempt on that saw ids refused in four spellings with an exponent, and other ids in such a spelling taken.
