# P150: a newer backup that started late left the restore noted too low

**Status:** fixed in pass 3

**Found by:** a hostile reading of restores on the ledger.

## How it showed
A hostile reading of [restores on the ledger](../2027-01-05-restores.md) found it, and real nodes bore it out, with no liar. The design before it failed in the same way.
Three of four members started on old backups. The fourth came later with a newer one, against the guide's order, and the ledger went on from that. A hospital on a copy of that age had seen beyond the restore,
so it was ready to report on its old records, though a later score was lost. That breaks D13.

## Cause
Each member noted the height at which it caught up. Only the fourth noted the height from which the ledger went on, and one note counts for nothing.

## Fix
Until its note is settled, a member looks at when the block after the note was decided. If that was before this member started, the block is from a backup, and the member notes its present height.

## Tests
`e2e.TestARestoreReachesANewerBackupThatStartsLate`, seen to fail without the fix, and `recovery.TestANoteFollowsBlocksFromBeforeTheStart`.

## Cost
A survivor that comes late moves the note too, though nothing was lost.

## What was tried and failed
To move the note whenever one peer alone proves a later block was worked through, and not built. Consensus can bring those blocks before the proof does.

## Attempts to break the fix
With all clocks an hour behind, real nodes still noted it too low, which is [P211](P211-a-newer-backup-and-slow-clocks.md). By reading, no liar can make a block seem older, since its time is the true median of its votes ([L18](L18-false-proposer-and-time.md)).
