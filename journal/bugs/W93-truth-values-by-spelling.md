# W93: a hospital's truth values were refused for their spelling

**Status:** fixed in pass 1

**Found by:** a trial as a new user.

## How it showed
With the classes False and True, as pandas writes them, every cell of a Parquet column of truth values was refused as a code of the hospital's own.

## Cause
The reader spelt such a value `true`. R writes `TRUE`.

## Fix
A cell that is no name as it stands matches a class, subgroup or category named true or false in any of those three spellings.

## Tests
`records.ATruthValueIsReadHoweverTheChallengeSpellsIt`, which was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading: a name as it stands always wins, so two names that differ only in case stay apart, and no other word is matched loosely.
