# L111: a member could hold another's lock without its proof, though an honest member had sent both

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of L11.

## How it showed
In an attack on the fix of [L11](L11-recalled-lock.md), on real nodes. A liar gave a witness a prevote for no block, and another member one for the block. The witness then got that member's proof and a precommit, and kept only the precommit.
Had the precommit's author lost its disk, and the liar fallen silent, the ledger would have stopped as in L11.

With no liar, a peer that was behind could drop the proof, and later get the precommit alone by gossip.

## Cause
CometBFT counts a second vote from one voter only after a peer has claimed a quorum for that block, and no claim went ahead of a precommit's proof. A proof also counted as sent to a peer that could not yet take it.

## Fix
Each proof follows its claim, on the same channel so that the order holds. It is sent again with each precommit until the peer has come to that round.

## Tests
`TestWhoeverHearsAPrecommitHoldsItsProof`, in the case with a liar, and `TestAProofCountsAsSentOnlyToAPeerThatHasComeToItsRound` were both seen to fail without the fix. The stop that follows was not run in these forms.

## Cost
One short message more with each proof, and its answer. A block that is decided in round 0 costs nothing more.

## What was tried and failed
Nothing.

## Attempts to break the fix
First by its author. Twenty-two real members, of whom three ran twice and four were mute, lost every proposal of round 0 and two in three prevotes of round 1.
They decided 58 blocks in 100 s, never two at one height. Of the last 47, none took over 5.3 s, or over 17,000 votes on all links together.

A second reading found nothing. A claim on the channel of the votes reaches the same code of CometBFT as any peer could reach before. It ran no new attack.

A further reading found nothing, and nor did the 32 random trials with a liar, restarts and lost disks that [L130](L130-a-lock-on-a-lost-block.md) describes.
