# F98: a kept .model file was accepted where the target had another scale

**Status:** fixed

**Found by:** an independent attempt to break the fix of A7.

## How it showed
It still clipped at 60, and got an MAE of 4.48 for 0.40.

## Cause
The digest of its terms left out a number's scale.

## Fix
It has that too.

## Cost
None.

## Tests
`prepare.TestAKeptModelFitsOnlyItsOwnTerms` was seen to fail without the fix.
