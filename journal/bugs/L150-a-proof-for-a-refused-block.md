# L150: a proof for a block that only a silent survivor held stopped a restored ledger

**Status:** fixed in pass 2

**Found by:** an independent attempt to break the fix of L141.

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
By its author first. A block with a proof has passed at honest members, so a liar cannot waste a turn in this way. The random trials in [L143](L143-late-precommits-for-a-lost-block.md) ran with this fix, but had no close.

An independent review found nothing, by reading.

- **A fork or a double vote.** The fix changes only which block is proposed. Locks and the signer are as before, and a replay that chose another block gets no second signature.
- **An invalid or expired block.** A refused block is chosen here only if a quorum has prevoted for that hash and those parts, so it has passed at an honest member. Every voter still checks it as before.
  One that has expired since can pass again, as could any block with a proof. To keep a block as refused does not make `passedBefore` true.
- **A crash on a block of an earlier height, or with other parts.** The first is dropped before each choice, and the second is kept out by the screen of [L2](L2-two-encodings.md).
- **Stores.** Nothing more is kept. There is still at most one refused block for each round.
