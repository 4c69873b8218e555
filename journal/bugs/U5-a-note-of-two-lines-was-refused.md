# U5: a quoted note of two lines was taken for stray quotation marks

**Status:** fixed

**Found by:** an independent test of the converter.

## How it showed
A well-formed file of notes was refused if a note's lines had as many commas as rows have. So was a note that held U+FFFD.

## Cause
Only the separators were counted.

## Fix
Each piece of the supposed rows is held against its column's real cell. The cell is a text if at least half are unlike theirs, as words are under a number. A note's encoding is judged by its bytes.

## Cost
A note whose lines do look like rows is still refused, since reading it could lose patients in silence.

## Tests
`records.TestANoteOfTwoLinesIsToldFromRowsBetweenStrayMarks` was seen to fail without the fix.
