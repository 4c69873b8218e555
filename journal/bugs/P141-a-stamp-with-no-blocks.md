# P141: a stamped folder with no blocks passed for one that had kept its memory

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P132.

## How it showed
An attack on [P132](P132-a-kill-after-the-founding.md) found it, with stand-ins for the peers, and no liar. Three members that had lost their disks took that for a founding, stamped their folders, and were stopped before any block. They started again beside a backup, and nobody noted a restore.

Real nodes showed an older way to it. Two members deleted only `ledger`, which is the cure for damaged blocks, and the other two were on copies. A hospital with no folder was then ready to report on its old records. That breaks D13.

## Cause
The stamp alone said that a folder had kept its memory.

## Fix
Once the ledger is past its second block, a quorum has stored the first. A folder with no block then counts as a copy, to its peers and to its own member, which takes the stamp away before it fetches any.

## Tests
`recovery.TestAFoundingThatCameToNothingHidesNoRestore`, seen to fail in both cases without the fix. The case on real nodes was run again, and the hospital retired its challenge.

## Cost
A founder that was cut off before the first block counts as a lost disk until it has a block, and after a start until it has caught up.

## What was tried and failed
To undo P132 was weighed. It would leave the older way open. Founders that do not start again are [P142](P142-a-quorum-on-empty-folders.md).

## Attempts to break the fix
A hostile reading in pass 4 found nothing new, and ran nothing. A liar that says it has no block gains only what it would by saying that it is on a copy. It cannot switch the rule on early,
since the ledger's height comes from f+1 answers, a proof or the member's own disk. The rule does not apply if the only older folder has two blocks or fewer, which is P142's case.
A founder with no block, a liar and an absent peer can make a restore up, which is the stated cost, and [P101](P101-a-member-misses-a-restore.md)'s case.
