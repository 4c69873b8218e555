# P803: `realloc` in an arena hands on bytes of an earlier call

**Status:** fixed.

**Found by:** a second reading of the arena.

A block was wiped only as far as it was asked for, and `realloc` copies all of it. So a block that grew could hold up to 63 bytes from another record's call.
No kernel is known to put those in a result.

## Fix
The whole block is wiped.

## Tests
`sandbox.TestAnArenasBlocksAreWipedAndApart`, which was seen to fail.
