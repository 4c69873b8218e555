# F540: the search for a nonce never got past a block that the survivors lack

**Status:** fixed

**Found by:** an independent attempt to break the fix of [F412](F412-a-snapshot-wastes-the-nonce.md).

## How it showed
Of four members above height 160, two replaced their disks in turn and came back whole. A third started on an empty disk behind a narrow line, a block ordered its nonce, and a second later the fourth lost its disk.
The third never joined, and the ledger asked for a signed recovery, though both survivors held that block. If they kept their first disks, it went on.

## Cause
The search began 64 blocks below the peers' height and moved only to the next block. A peer that came from a snapshot has no blocks of consensus below it, and gives an empty page. If all did, the search stayed where it began.

## Fix
When no peer gives the next block, each is also read from the first block that it has among those 64, found by asking for one height after another. What counts is as before: a block with a quorum's votes that holds a nonce of this process.

Each peer has a height of its own for that, and the search in order keeps its place. With one height for all, a peer that begins late, or a liar, would take the search past the block.
A first try forgot the heights that it had skipped when a peer's ten seconds were up, and so never arrived with peers 200 ms away.

## Cost
Only while the search is stuck: up to 64 empty answers from each peer for each search, and the later blocks once from each. The protocol is unchanged.

## Tests
`recovery.TestANonceIsFoundAboveBlocksThatNoPeerHas` was seen to fail without the fix and with the first try. `TestLaterBlocksDoNotTakeTheSearchPastANonce` was seen to fail if the search moves to any block that it reads.
