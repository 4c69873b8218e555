# A8: Python said that a short receipt was checked in full

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
A printed score had the same words as for a full receipt.

## Cause
`Score` dropped the program's `short`.

## Fix
It keeps that, and says what was taken on the members' word.

## Cost
None.

## Tests
`test_client.py` reads the words, and was seen to fail without the fix.
