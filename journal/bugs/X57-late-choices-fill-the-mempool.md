# X57: choices that may be late keep every other entry out

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of X53.

## How it showed
An attack on the fix of [X53](X53-a-liars-late-choice.md) found it. With a block's worth of such choices waiting, real nodes made 500 blocks and ordered no other entry.
A lying member need not sign them, since a peer's entries are not tried while it owes little.

## Cause
They were left out of each proposal but stayed at the head of the mempool, and CometBFT offers a proposer only a block's worth from there.

## Fix
A member takes no such choice into its mempool. If it finds some there as it proposes, it empties the mempool. Senders repeat an entry until it is ordered, so nothing is lost.

## Tests
`consensus.TestChoicesThatMayBeLateKeepNoOtherEntryOut` was seen to fail without the fix.

Tests that changed: `e2e.TestALyingMemberCannotBringInALateChoiceBehindASlowClock` lost a comment which said that the choice still waits at each member.

## Cost
If a choice is waiting as its close passes, a member's other entries wait for another proposer, or to be sent again. Each small entry is parsed up to three times more.

## What was tried and failed
Nothing.

## Attempts to break the fix
On real nodes, a liar sent each member 400 unsigned choices a second across a close, and honest choices and the final's entries were still ordered. By reading, a close empties a member's mempool once:
it takes no such choice afterwards, and f liars cannot move `clock.Latest` back across the close. Nothing in a mempool has been confirmed to anyone.

A later reading found that entries with deadlines of their authors' choice could empty a mempool at every turn, were they treated just as choices are. [L131](L131-an-expiry-behind-a-slow-clock.md) gives them a grace for that reason.
