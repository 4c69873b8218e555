# O11: a backup fills its disk, and stops its member

**Status:** fixed

**Found by:** an independent test of backups.

## How it showed
On a disk that was 56% full, a backup beside the data folder copied until no byte was left, and the member exited.

## Fix
A backup adds up what it will copy, and refuses if that would touch the reserve that members keep. It checks again before each file.

## Cost
It keeps that reserve on any disk, since two file systems may share their room without showing it.

**Upgrade:** `member backup` refuses to leave less than a tenth of its disk free, or 8 GiB if that is less.

## Tests
`backup.TestABackupTakesNothingFromADisksReserve`.
