# F70: the backup of a member of version 2 can lack scores, and is called sound

**Status:** fixed

**Found by:** an independent attempt to break the fixes of V3 and O2.

## How it showed
With a bit flipped in the log of a member that had yet to be upgraded, the new command's backup had two scores of three.

## Cause
Such a database has no note of what was synced ([V3](V3-a-damaged-log-passes-for-intact.md)).

## Fix
That backup is kept, and is not called sound. For the same reason, damage that a log has suffered before the upgrade is found only by peers and hospitals.

**Upgrade:** until a member has started with the new version, the new `member backup` keeps its copy and exits with 1.

## Tests
`backup.TestTheBackupOfAnEarlierVersionsFolderIsNotSoundAndStaysThatVersions`.
