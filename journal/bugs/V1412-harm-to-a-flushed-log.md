# V1412: harm to a flushed log made a sound folder an old copy

**Status:** fixed

**Found by:** an independent review of what the code assumes of its libraries.

## How it showed
One flipped bit in a log that Pebble kept only to write over passed for lost writes.

## Fix
Such a log leaves the note within two synced writes of its flush, or when the database is closed.

## Tests
`statedb.TestHarmToALogIsALossOnlyUntilItIsFlushed`.
