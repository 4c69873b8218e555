# L220: a quorum that is restored while every survivor is out of reach forks the ledger

**Status:** fixed in version 2

**Found by:** a reading of what the files of fixed bugs admit.

## How it was closed
By [explicit recovery](../2027-01-08-explicit-recovery.md). A member on an empty or copied folder casts no vote until a block holds its nonce, so such a quorum stops. A plan that leaves the survivor out must name it.
Tests: `e2e.TestTheLedgerStopsUntilOperatorsHaveHeardTheSurvivor`, `recovery.TestNoWaitLetsAMemberVoteOnAnEmptyOrCopiedFolder`. The sections below are about version 1.

## How it showed
[L5](L5-restore-forks.md) and [L202](L202-a-fork-while-catching-up.md) had each noted it, and neither had counted it as open. It was then run once on real nodes of four, with no liar, and in the guide's order.
The survivor started first, and was then paused. The other three started on their backups, 5 s apart, and took three invitations before the survivor ran again.
A published score was gone: a new client was told that there was no such submission, and the one that had seen it that the ledger had forked.

That breaks D79, since the threat model assumes nothing of the network. It also breaks the rule that no other block is signed while any member's disk holds a decided one.

## Cause
A start goes on once a quorum has answered. If too few of those are on their own folders, it gives the rest 3 s more. A survivor that is silent for that long looks just like a member that is dead for good.

L202's gap is the end of the same case. A survivor that comes into reach is believed up to a fifth of a second and one answer later, and the others can decide a block until then.

## Fix
None. The guide now says how to see that a survivor is in reach, before a quorum is started. With that check, and the survivor paused just after it, a second run waited for the survivor and lost nothing.
The guide's way out of a fork brought the score back in the first run.

## Tests
`recovery.TestARestoredQuorumSignsNoOtherBlockWhileASurvivorIsOutOfReach`, marked, and seen to fail.

## Cost
None.

## What was tried and failed
Such a start was made to wait for every member's answer, and the marked test passed. But over ten of the package's tests then did not end, since they need a restored quorum to go on while one member is away.
With one member dead for good, or one silent liar, that wait would never end, and a replacement needs the ledger. So it was undone. No rule that goes on by itself with a quorum can do better.

**One remedy is left, and was not built:** that wait, with a setting by which operators give up the absent members by name. Each restore with a member away, and each move of most members to new machines, would then stop until
they had set it. That changes how a restore works, and every fault test of one would need the setting. It would not cover snapshots of whole disks ([P80](P80-snapshots.md)), or empty folders alone ([P142](P142-a-quorum-on-empty-folders.md)).
