# L150: a proof for a block that only a silent survivor held stopped a restored ledger

**Status:** fixed in pass 2

## How it showed
In an attack on the fix of [L141](L141-a-block-that-a-silent-survivor-refused.md), on real nodes of four, with nobody lying. As there, a silent member finds a block late, and the other three lose their disks.
But it has also heard a quorum's prevotes for that block, after it left their round. The three are restored, all are locked by that proof, and no block follows.

## Cause
Their prevotes make a new proof in each round, and a member chooses a block by its precommits only from the latest proof on. Nobody has the block to precommit it.
The other choice, the block of the latest proof, was made only among those that the member had prevoted for. So the refused block counted as held, and was never proposed.

## Fix
Both choices are made among the same blocks, which include the refused ones (`reproposer.kept`).

## Tests
`consensus.TestAProofForABlockThatOnlyASilentSurvivorHoldsDoesNotStopTheLedger` was seen to fail without the fix, with no block in three minutes.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
Only by its author so far. A block with a proof has passed at honest members, so a liar cannot waste a turn in this way. The random trials in [L143](L143-late-precommits-for-a-lost-block.md) ran with this fix, but had no close.
