# O2: a backup lacks the newest scores, and is called sound

**Status:** fixed

**Found by:** an independent test of backups.

## How it showed
After one flipped bit in a running member's log, its backup had 12 scores of 17, and passed both checks.

## Cause
The copy took the log from the disk, and Pebble took the damage for its end, as in [V3](V3-a-damaged-log-passes-for-intact.md).

## Fix
A running member flushes its memory into tables before it makes the copy, and checks its manifest afterwards. The copy of a stopped member has V3's note, and the backup fails if that shows a loss.

## Cost
One flush for each backup.

## Tests
`statedb.TestNoHarmToAFileMakesACopyEndEarly`, which was seen to fail without the flush.
