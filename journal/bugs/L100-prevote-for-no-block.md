# L100: one liar and one lost disk could fork the ledger, though the lock was recalled

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of L11.

## How it showed
In an attack on the fix of [L11](L11-recalled-lock.md), on real nodes. A liar held a quorum's precommits for a block, and showed them to nobody. One of the two honest members that had
precommitted it lost its disk, and was reminded of its lock. All three honest members were up, and they decided another block.

## Cause
A member with a recalled lock prevoted for no block, unless its own was proposed. With the liar and a member that had seen nothing, that made a quorum for no block,
and CometBFT ends a lock on such a quorum. That is safe only because a locked member always prevotes for its block.

## Fix
A member with a recalled lock now prevotes for that block in every round, whether or not it has the block (`lockKeeper` in `consensus/lockproof.go`).

## Tests
`TestALiarAndALostDiskDoNotForkTheLedger`, in the case "a peer recalls the lock", was seen to fail before the fix, and again with only this rule taken out.

## Cost
Such a round can take one timeout more to fail, about 100 ms. No message has changed.

## What was tried and failed
Nothing.

## Attempts to break the fix
Only by its author so far: see [L101](L101-lock-that-only-a-liar-heard.md).

A second reading found no prevote for no block that a recalled lock allows, beside one that was withheld before the lock was heard of. Twenty-two real members with seven liars and failing rounds did not fork: see [L111](L111-proof-that-does-not-count.md).

A further reading found nothing, and nor did the 32 random trials with a liar, restarts and lost disks that [L130](L130-a-lock-on-a-lost-block.md) describes.
