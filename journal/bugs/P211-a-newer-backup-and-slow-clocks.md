# P211: with all clocks behind the backups, a newer backup that started late left the restore noted too low

**Status:** fixed in pass 3

**Found by:** an attempt to break the fix of P150.

## How it showed
[P150](P150-a-newer-backup-that-starts-late.md) noted it by reading, and real nodes bore it out. Its test was run with every member's clock an hour behind from the restore on.
The record stayed at the older backups' height, and the hospital was ready to report on its old records, though a later score was lost. That breaks D13.

## Cause
By those clocks, the newer backup's blocks were decided after the start.

## Fix
A vote by a clock that is behind the ledger takes the ledger's time on by one millisecond. So if the ledger is over 10 s ahead of the clocks, and has gained more than that for each block since the note, the blocks are from a backup, and the note follows them.

## Tests
`recovery.TestANoteFollowsANewerBackupWhileTheClocksAreBehind`, seen to fail without the fix. It also requires that new blocks move no note. The case on real nodes was run again, and the hospital was not ready.

## Cost
By reading, if a quorum's clocks are set back in the seconds before a note is settled, the note moves once, to that height.

## What was tried and failed
To move the note whenever the ledger is ahead of the clocks was worked through. Each note makes blocks, which would move it again, for as long as the clocks were behind.

## Attempts to break the fix
On real nodes, restores with all clocks an hour behind, and with one behind and a member dead, were each noted once, at the backups' height.
By reading, the note is still too low if the clocks are behind both backups' last blocks, and the newer one's by under 10 s. It is then low by the blocks of those seconds.

Another reading found no way for f liars to keep a note moving. They cannot hold the members' latest time back, nor add to a median that honest votes agree on. Under load, four real members were restored
with three clocks 90 s behind and one two hours ahead. Each made one note, all had settled within 3 s, and a lost disk after that made none.
With right clocks, five of seven that were killed under load and restored each moved their note once, in one run of two, and then settled. By reading, a block was in its votes at the kill.

In pass 4 the note that is still too low was shown, and can be lower by any number of blocks. It is open: [P251](P251-slow-clocks-reach-a-newer-backup.md).
