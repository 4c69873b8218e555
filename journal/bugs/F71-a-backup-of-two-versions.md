# F71: a restored backup of version 2 passes for damaged at the upgrade

**Status:** fixed

**Found by:** an independent attempt to break the fixes of V3 and O2.

## How it showed
Reading a backup back gave it the note of [V3](V3-a-damaged-log-passes-for-intact.md), while it stayed a folder of version 2. Once version 2 had run on it, that note was wrong.

## Fix
Such a database is copied afresh after it has been read back, which costs that second copy.

## Tests
`backup.TestTheBackupOfAnEarlierVersionsFolderIsNotSoundAndStaysThatVersions`.
