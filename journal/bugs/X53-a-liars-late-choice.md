# X53: a lying member brings in a late choice behind a slow clock

**Status:** fixed in pass 2

**Found by:** the author of the fix of X51.

## How it showed
An attack on the fix of [X51](X51-chosen-after-the-close.md) found it. A member that took no other part passed a team's choice to the rest an hour after the close, and it counted.

## Cause
Only a team's own request was checked, and no entry from a peer or in a proposal.

## Fix
A member leaves such a choice out of its proposals, and prevotes for no block that has one. It does accept a block that it has accepted before at that height, or is locked on, since others may be locked on it.

## Tests
`e2e.TestALyingMemberCannotBringInALateChoiceBehindASlowClock` was seen to fail without the fix. It has since gained a last step, in which the clock is set and the challenge closes.
`consensus.TestAProposalThatMayBeLateGetsAVoteOnlyIfItHadOne` uses what the fix added. No test has the liar propose the block itself.

## Cost
While a close is in doubt, members that differ about that can lose a round over a choice, and one that waits keeps blocks coming. If one member is locked on such a block, another restarts just then, and every quorum needs both,
the ledger waits until the doubt ends.

## What was tried and failed
Nothing.

## Attempts to break the fix
Attacks on real nodes broke it in three ways: [X55](X55-locked-before-the-close.md), [X56](X56-a-hidden-clock.md) and [X57](X57-late-choices-fill-the-mempool.md).
Their fixes end both the wait for the doubt and the needless blocks that are named under its cost. A liar that proposes the block itself now has a test, and gets no prevote.

A later reading looked for a choice that is too long to be examined and still counts. The ledger takes only the one encoding, so there is none.
