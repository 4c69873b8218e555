# F681: a member that had just joined could answer a poll below its nonce's block

**Status:** fixed

**Found by:** an independent reading of the fix of [F540](F540-the-nonce-search-never-starts.md).

## How it showed
In a test of one start, a member on an empty folder joined above block 4, and then told a poll for a read index that it was at 2. It might have signed a certificate for block 3 before it lost its disk.

No stale read was made of that. By reading, none can be with up to f liars: more than f honest members voted for the nonce's block, and answer no lower than the block before.

## Cause
Since [F412](F412-a-snapshot-wastes-the-nonce.md), a member can join above a block that it has found and not yet run. It raised its answers only to the height that its peers gave at the start.

## Fix
Before it answers any poll, it raises them to the nonce's block.

## Cost
It confirms no read until that block is certified.

## Tests
`recovery.TestAMemberThatJoinsAheadOfItsBlocksConfirmsNoOlderRead`, seen to fail.
