# F42: the backup of a member that has yet to rebuild is called sound

**Status:** fixed

**Found by:** an independent test of the operator's tools.

## How it showed
A member had lost its disk, and had fetched nothing yet. Its backup, of block 0, was called sound.

## Cause
A copy was held only against its own ledger.

## Fix
A backup that begins during a rebuild is kept, says so, and exits with 1. That costs nothing.

## Tests
`e2e.TestABackupSaysWhatIsWrongWithIt`.
