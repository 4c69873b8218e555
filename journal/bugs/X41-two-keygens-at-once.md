# X41: two runs of `keygen` at once left one's key with the other's card

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of X2.

## How it showed
In an attempt on [X2](X2-small-things.md), whose fix caused it. The run that won the key said that all was well.

## Cause
The card is written first, and may replace another. Both runs could find no key, and the one that then lost the key could be the last to write its card.

## Fix
Runs in one folder take turns, by a lock on the folder. Where that cannot be locked, as on Windows, they do not.

## Tests
`identity.TestOfTwoRunsAtOnceOneWritesBothKeyAndCard` was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only. The lock is taken before the check for a key and is kept until both files are written, and it ends with its process.
