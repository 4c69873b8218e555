# F412: a snapshot threw a lost disk's nonce away

**Status:** fixed

**Found by:** an independent attempt to break the fix of [K15](K15-disks-lost-one-after-another.md).

## How it showed
Of four members at height 163, one started on an empty disk behind a narrow line. A block ordered its nonce, and a second later another member lost its disk. The ledger stopped for good. At height 23 it went on.

## Cause
The nonce lived only in one start's submitter, which sees only the blocks that the member runs. On a ledger of over 128 blocks the member restores a snapshot from after that block, starts again, and needed a new block for a new nonce.

## Fix
A process keeps its nonces until its folder is intact. While it fetches a snapshot, and while it waits to join, it reads the blocks of consensus from its peers, checks the votes on each, and joins above one that holds a nonce.

A first try searched the archived blocks, whose hash chain needs no votes. Its test failed, since the archive keeps no refused entry. Peers keep only 500 blocks of consensus, which is why the search does not wait for the snapshot.

## Cost
A member that needs over a second to join fetches about 64 blocks more. A process that is restarted between its nonce and its join still needs a new block, since a stored nonce could come back with an old disk.

## Tests
`recovery.TestANonceServesTheLaterStartsOfItsProcess` and `TestANonceIsFoundWhileASnapshotIsFetched` were each seen to fail without its search, and the first also if used nonces are kept. `submitter.TestEveryNonceIsToldOf` covers the rest.
