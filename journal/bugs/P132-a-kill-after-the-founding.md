# P132: a kill of all members just after the first block passed for a restore

**Status:** fixed in pass 2

**Found by:** a hostile reading of the fix of P60.

## How it showed
A hostile reading of [P60](P60-lost-folder-in-a-fork.md) found it, and a test with stand-ins for the peers bore it out. Members that were killed between the first block and catching up came back on folders with no stamp, and noted a restore.
Every new hospital would then have retired the challenges that it listed at its first start.

## Cause
A founder stamped its folder only once it had caught up.

## Fix
It does so as soon as it finds that the ledger has not begun, before it votes.

## Tests
`recovery.TestAKillJustAfterTheFoundingIsNoRestore`, seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
**One succeeded:** a founding that came to nothing left stamps which hid a restore, [P141](P141-a-stamp-with-no-blocks.md). It also laid bare the older [P142](P142-a-quorum-on-empty-folders.md).
