# X55: a block that was locked before a close stops the ledger after it

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of X53.

## How it showed
An attack on the fix of [X53](X53-a-liars-late-choice.md) found it, on real nodes of four. Just before the close a liar shows a block with a choice to two members, lets one lock on it, and falls silent.
No block followed in three minutes, and it took no restart. In a second form, the locked member loses its disk and the only other one that holds the block restarts.

## Cause
The third member had never accepted the block, so it refused it as late, while the locked one could vote for no other. In the second form, replaying the log found the block late,
so the member did not keep it for proposing again.

## Fix
A block also passes once more than f members have prevoted for it, since an honest one has then found it in time. That needs [X56](X56-a-hidden-clock.md).
A member keeps the block that its logged prevote names, whatever the replay makes of it. A decided block is never judged by a clock.

## Tests
`consensus.TestABlockThatWasLockedBeforeACloseIsDecidedAfterIt` and `consensus.TestARestartAfterACloseKeepsTheBlockThatALockNeeds` were both seen to fail without the fix, and the second also with only its first half.
`consensus.TestALiarsOwnBlockGetsNoPrevoteAfterAClose` shows that a liar's own prevote is not enough, and passed before too.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading, and attacks on real nodes, found one more halt: [X70](X70-a-skipped-round-loses-the-block.md). A block of junk with f+1 prevotes got no honest prevote, and nor did a late one for which a liar prevoted in five rounds.
By reading, those prevotes waive only the checks of lateness and of the proposer's name, and not those of a block's time, size or form. The shared test helpers were compared with their earlier text, and are as strict.

The 32 random trials of [L130](L130-a-lock-on-a-lost-block.md) had closes come and go beside restarts and lost disks, and found no halt.
