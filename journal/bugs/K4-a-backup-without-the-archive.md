# K4: a backup is called sound without the archived evidence

**Status:** fixed

**Found by:** a reading of the journal, and then an independent test of backups.

## How it showed
After a recovery from one sound backup, no receipt of a closed challenge could be fetched, and the audit failed.

## Fix
A backup copies the archive's evidence into itself, as ordinary packs, and is read back without the archive. So it restores by the same steps, and the member archives the evidence again.

## Cost
A backup, and the data disk that it is restored to, need room for the archive. For one that is too large there is `--without-archive`, whose backup is kept but never called sound.

**Upgrade:** `member backup` now includes the archive's evidence. With `--without-archive`, as for older backups that lack it, it and `check-backup` exit with 1.

## Tests
The end-to-end test of the archive, in `archive_test.go`, checks both kinds.
