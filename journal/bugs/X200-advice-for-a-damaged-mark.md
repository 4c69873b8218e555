# X200: the cure for a damaged `VERSION` file was to delete the whole folder

**Status:** fixed in pass 4

**Found by:** an independent test of the hospital's node, by reading.

## How it showed
A hospital's folder holds its log for audits, and its notes of retired challenges, which nobody can give back.

## Cause
The words were written for a member's folder.

## Fix
The error says to put the file back, or which number to write in it.

## Tests
`version.TestADamagedMarkIsMendedAndNotDeleted` checks the words, and no more. It was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes damaged a hospital's mark and a member's, in three ways each. Each node stopped with its folder untouched, and was ready again once the number in the error was written.
A new score was then published, and an audit passed.
