# T5: terms passed `challenge check`, and could never be admitted

**Status:** fixed

**Found by:** an independent test of limits, on real nodes.

## How it showed
With 5,000 features of 55 characters, `member admit challenge` tried until its timeout, and said that no member could be reached.

## Cause
Nothing held the terms to the 256 KiB of an entry.

## Fix
Reading a challenge's file refuses terms that no approval has room for, and says what to shorten.

## Cost
None.

## Tests
`challenge.TestTermsThatNoEntryHasRoomForAreRefused`.
