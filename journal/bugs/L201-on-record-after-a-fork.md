# L201: after a fork, honest members can go on record as having signed twice

**Status:** fixed in version 2

**Found by:** an attempt to break the fix of L200.

## How it was closed
By [explicit recovery](../2027-01-08-explicit-recovery.md). Every vote and checkpoint names its generation, and two of different generations are no evidence. Version 1 of the rules cannot tell such checkpoints apart, so a consortium must have switched to version 2.
Tests: `ledger.TestOnlyRealDoubleSigningGoesOnRecord`. The sections below are about version 1.

## How it showed
On real nodes, with no liar. Three of four members went back to backups and decided new blocks while the fourth was down, which the guide warns against. The fourth then started on the lost history.
In the runs where that was 40 blocks long, honest members were accused of voting twice in two of three, one of them before the fix of [L200](L200-a-late-backup-accuses-the-others.md). Where it was short, nobody was, in two. That breaks D18.

It takes a quorum that has forgotten a block, and goes on while no honest member shows it. Within f faults a start hears of its last votes ([L62](L62-witness-away.md)), and in the guide's order it hears of the newest folder's.
But by reading, if every honest folder goes back to a backup, no order helps against a liar that has kept the later votes or checkpoints.

## Cause
The restored members sign again at heights that the lost history had. Whoever holds a vote or a checkpoint from that history then holds two that conflict.

Nothing in the rules follows from the record: no vote, share or seat is lost. `consortium show` and the members' pages name the member for good, with the height.
Each member goes on record only once for votes, and once for checkpoints, so a true lie of that kind by the same member would add nothing later.

## Fix
None. A reader can hold the height against the restore that the members logged.

## Tests
`ledger.TestNoHonestMemberGoesOnRecordAfterAFork`, marked, and seen to fail.

## Cost
None.

## What was tried and failed
All were worked through, and not built.
- To refuse evidence from above a recorded restore. Nobody knows how long the lost history was, so liars would be free for good, against D33.
- To refuse a pair with one statement dated before the restore. The signer chooses that date, so a liar would backdate one of its two.
- To have honest members pass on no evidence after a restore. That frees liars too, and a liar can post the evidence itself.
- To put the restore in all that members sign. They must vote before it is on the ledger, and a lost history can hold the same restore. A liar could name another restore in its second vote.
