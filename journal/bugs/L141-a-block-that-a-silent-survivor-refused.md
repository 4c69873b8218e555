# L141: a survivor said that it held a block which it would never propose, and a restored ledger stopped

**Status:** fixed in pass 2

**Found by:** an independent attempt to break the fix of L130.

## How it showed
In an attack on the fix of [L130](L130-a-lock-on-a-lost-block.md), on real nodes of four, with nobody lying. A member that has just restarted is silent in a round, and finds that round's block late.
Two others precommit it, and all three others lose their disks. They are restored, and no block follows.

## Cause
A refused block is kept until the member's own prevote in that round is counted ([X70](X70-a-skipped-round-loses-the-block.md)), which a silent member never casts. It counted as held, so no lock on it ended, but it was never proposed.

## Fix
Such a block is proposed again like one that the member has prevoted for, if anyone has precommitted it. To propose a block is always safe, and the checks before a prevote are the same.

## Tests
`consensus.TestABlockThatOnlyASilentSurvivorHoldsDoesNotStopTheLedger` was seen to fail without the fix, with no block in three minutes.

## Cost
After f failed rounds, a liar's precommit for such a block can waste every other turn of that member, as in [L11](L11-recalled-lock.md).

## What was tried and failed
Nothing.

## Attempts to break the fix
Only by its author so far, by reading. If more than f members are locked on the block, their prevotes let it pass everywhere. If fewer are, the rest are a quorum.

A hostile reading found that the stop remained if all the others are locked by a proof: [L150](L150-a-proof-for-a-refused-block.md). It found no other block that counts as held for good and is never proposed.
