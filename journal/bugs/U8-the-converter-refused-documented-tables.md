# U8: the converter refused tables that the program reads

**Status:** fixed

**Found by:** an independent test of the converter.

## How it showed
It refused `NA` for a missing input, and a decimal point or a Windows-1252 letter in an unused column.

## Cause
It took only an empty cell for a gap, and judged every column, since it does not know which a challenge uses.

## Fix
Gaps are the program's. Other encodings' bytes are copied. If any decimal mark is in doubt, the cells are copied between semicolons, and enrolment judges those that it needs.

## Cost
`tallyboard.encoders` adds numbers of its own, so it still needs one decimal mark throughout.

## Tests
`test_a_table_is_read_or_refused_alike_after_the_converter` was seen to fail without the fix.
