# X70: a restart after a close loses the block of a round that was skipped

**Status:** fixed in pass 2

**Found by:** an independent attempt to break the fix of X55.

## How it showed
An attack on the fix of [X55](X55-locked-before-the-close.md) found it, on real nodes of four. Just before the close a liar shows a block with a choice to two members, and one locks on it and loses its disk.
The other is taken to a later round before it precommits, and restarts after the close. With the liar silent, no block followed. With no close, one came in seconds.

## Cause
Replaying the log found the block late. X55's fix kept it all the same, but only at the precommit of that round, and a member that skips the round casts none. So nobody could propose the one block that the lock allows.

## Fix
A member keeps each block that it refuses until its own prevote in that round is counted. If that prevote names the block, it keeps it for proposing again.

## Tests
`consensus.TestARestartAfterACloseKeepsTheBlockOfASkippedRound` was seen to fail without the fix.

## Cost
A refused block stays in memory until the next vote, or until the height ends if the member may not vote in that round.

## What was tried and failed
A first version no longer kept a block that comes between a locked member's prevote and its precommit. That cost five more rounds in X55's second test, so it is kept as before.

## Attempts to break the fix
First by its author. That first version also held when the restart came before the skip.

A hostile reading followed a refused block through replays, skips and rounds in doubt, and found no way to lose one that the member had prevoted for. What it keeps grows only with rounds, which take a quorum.
Real nodes of four and five then had some 1,000 restarts, mostly while locked, with a liar, lossy links and closes that came and went, and never stopped: see [L130](L130-a-lock-on-a-lost-block.md). That is a halt next to this one, in which no disk holds the block.
