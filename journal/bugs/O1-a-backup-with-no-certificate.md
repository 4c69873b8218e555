# O1: no recovery can start from the backup of a member that has just caught up

**Status:** fixed

**Found by:** an independent test of backups.

## How it showed
The backup was called sound. After a disaster the other members stayed at height 0, since that one could give no certified state.

## Cause
A certificate was stored only with the next block, and a snapshot brings none.

## Fix
A member also stores it as it catches up, half a second after the ledger comes to rest, and before a backup. The backup checks that others would take its state, and is otherwise not sound.

## Cost
One more sync when the ledger comes to rest.

**Upgrade:** take a new backup. `check-backup` still checks the files of one from version 2, but no longer calls it sound.

## Tests
`backup.TestABackupThatNoOtherMemberWouldBelieveIsNotSound` and `e2e.TestTheBackupOfAMemberThatHasJustCaughtUpRestores`.
