# S13: among 13 or more members, f liars kept a hospital from seeing its work

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
Four liars held a hospital's four streams open, and sent no news. It was absent, and its log said that it was ready.

## Cause
A hospital follows at most four members, and left one only if another had shown more.

## Fix
If f is four or more, one stream moves to another member every 5 s, in a random order. Once it has shown a greater height, the other streams leave the liars too.

## Tests
`TestFourLiarsOfThirteenCannotKeepAHospitalFromItsWork`, which failed before the fix.

## Cost
Among 13 or more members, each hospital opens a stream every 5 s. Liars can still delay its work by 5 s for each of them that it meets in a row.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading considered liars that claim the best height without news, and liars that hold a stream's end back. The stream that goes round still meets an honest member.
