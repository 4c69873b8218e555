# U9: a rehearsal left out a set that was a .zip file

**Status:** fixed

**Found by:** an independent test of the converter.

## How it showed
Six sets gave five hospitals, with no word.

## Cause
Only folders and tables were listed.

## Fix
It takes `.zip` files where the challenge has named inputs.

## Cost
None.

## Tests
`local.TestARehearsalCountsZippedSets` was seen to fail without the fix.
