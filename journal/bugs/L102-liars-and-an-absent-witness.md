# L102: liars, an absent witness and a lost disk together can fork the ledger

**Status:** open. If f members lie, another loses its disk in the middle of a block, and every honest member that saw that block's votes is out of reach until the block is decided again, the ledger can fork.

## How it showed
On real nodes. Of four members, a liar, a slow member and a third precommit a block. The third loses its disk, and starts on the answers of the liar and of the fourth, which has seen nothing.
Those three decide another block, while the liar holds a quorum's votes for the first. In the same way the third can sign twice in a round that its silence does not cover.

That takes more than f members that fail or lie. But the threat model assumed nothing of the network and only one surviving disk, and promise 34 says that a restored member never votes against its past.

## Cause
A member that starts goes on once enough peers have answered to make a quorum with it. Those share only f members with the quorum that it was in, and all f may lie.
By reading, they share one fewer in the blocks around a replacement, since the member that leaves still votes and is not asked. That was not run.

## Fix
None is possible that keeps the promise to go on while a quorum is up. Take two histories. In one, nobody lies, nothing has been signed, f members are dead, and one has an empty disk. The other is the one above.
Every honest member that is up gets the same messages in both, for as long as the slow ones stay slow. In the first they must decide a block, and in the second they must not.
More round trips do not help: a member can wait only for a quorum to store its lock, and the honest part of that quorum can be just the members who are later away.

[L100](L100-prevote-for-no-block.md) and [L101](L101-lock-that-only-a-liar-heard.md) have narrowed it. It is enough that one honest holder of the block's prevotes answers the start, or is heard before the member votes again.

## Tests
`TestALiarAnAbsentWitnessAndALostDiskDoNotForkTheLedger` shows it, and is marked.

## Cost
None.

## What was tried and failed
A member on an empty disk was made to wait for one peer more, so that one of its witnesses is honest. The ledger then stops whenever f members are away and one comes back on an empty disk:
`TestARecalledLockDoesNotStopALedgerThatNeedsTheMember` failed, with no liar. It would not help a member on a copy of its folder either, which cannot tell that from a restart.
