# P251: slow clocks that have reached a newer backup leave the restore noted too low

**Status:** fixed in version 2

**Found by:** a reading of what the files of fixed bugs admit.

## How it was closed
By [explicit recovery](../2027-01-08-explicit-recovery.md). The plan states the height, and no clock is read. There is no plan while a member in reach holds a newer block.
Tests: `e2e.TestARestoreReachesANewerBackupThatStartsLate`, `recovery.TestNoPlanIsSignedThatIsNeedlessOrGivesUpAnyoneUnnamed`. The sections below are about version 1.

## How it showed
[P211](P211-a-newer-backup-and-slow-clocks.md) noted a part of it by reading. With stand-ins for the peers, the clocks were a minute behind the older backups at the start, and the newer one came a minute or an hour later.
Both times the member told of the older backups' height. So the gap is not limited to the blocks of ten seconds, as that file had it.
By reading, a hospital on a copy of an age between the two backups then spends its budget again, as in [P150](P150-a-newer-backup-that-starts-late.md). That breaks D13.
It takes a restore, a quorum of wrong clocks, and a start against the guide's order.

## Cause
A member tells a backup's blocks from new ones by their times. By such clocks they were decided after its start, and are no longer ahead.

## Fix
None. Set the clocks before a restore, and start the newest folder first.

## Tests
`recovery.TestANoteFollowsANewerBackupThatSlowClocksHaveReached` is expected to fail.

## Cost
None.

## What was tried and failed
These were worked through, and not built.
- With less slack, the later case stays, since new blocks can have just those times.
- To move the note to any block that a late peer proves was rejected for P150, since consensus can bring the blocks first.
- To move it with every block would never end, since each note makes blocks.

## Attempts to break the fix
There is none.
