# L202: restored members forked the ledger while they were taking a late backup's blocks

**Status:** fixed in pass 3

**Found by:** an attempt to break the fix of L200.

## How it showed
Once in the eight runs that followed the fix of [L200](L200-a-late-backup-accuses-the-others.md). The three on older backups ran the newer one's blocks up to 22, and then decided a block 23 of their own, while the newer member was up and held another.
That member was left behind, and two of the three went on record. That breaks D18, and the rule that the others sign no other block while a running member holds one.

## Cause
A running member asked a late peer for proof only once that peer had claimed to be over two blocks ahead. Consensus could bring most of the blocks before then. By reading, the tally in those blocks gave the three entries to post, and so a block to make.
A member with a note did ask its late peers, and kept their proof, but did not tell its signer.

## Fix
Until its note is settled, a member asks each peer that has not answered, five times a second. At the first answer it signs nothing more up to that peer's proved block. A member answers from before its consensus starts.

## Tests
`recovery.TestARestoredMemberSignsNothingBelowALateFoldersNewestBlock`, seen to fail without the fix.

A test that changed: `e2e.TestARestoreReachesANewerBackupThatStartsLate` now waits for the ledger to rest before each backup. It needs the three to make no block before the fourth comes, and did not see to that.
In one run of its steps the backups were taken just as a block was due. The three decided an empty one before the fourth started, and the run never ended. Its faults, and what it requires, are the same.

## Cost
One more question to each peer after a restore, and five a second to an absent one for as long as the note is not settled.
Members that have forked by just one block cannot tell from its time that a longer history is another one. They then wait for it for good, and their operators must start all from the newer folder, as the guide says.
That was seen before this fix, with a history several blocks longer, and the log then says `a member sent a block that is not the ledger's`. By reading, it now also holds for one that is one or two blocks longer.

## What was tried and failed
To keep silent while any peer claims to be ahead was worked through. One liar could then stop a restored ledger.

## Attempts to break the fix
See L200 for the runs. A gap of up to a fifth of a second and one answer remains, and a quorum that has work before the newer folder starts forks at once. Both are open, as [L220](L220-a-survivor-out-of-reach.md).
By reading, a liar gains nothing: it could show the same proof at a start, or after a claim.

A hostile reading agreed, since a claim needs no proof and can come at any moment. A member with no note runs none of this. Six scenarios of the outside check held with three seeds each.
The halt under Cost showed on real nodes in two runs of three, and is now open as [L210](L210-a-fork-of-one-block.md). This fix only widens it by two blocks, and the guide's way out worked,
whereas the bug left a running member's history behind. So the fix stays.

The same reading checked the changed test. It requires the same of the same faults, and passed. But its wait does keep it clear of that halt, which is the product's, so L210 has a test of its own.
