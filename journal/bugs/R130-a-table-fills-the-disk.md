# R130: a table that the disk had no room for stopped the whole hospital

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of R91.

## How it showed
An attempt to break [R91](R91-wide-tables-fill-a-hospital.md)'s fix gave a real hospital a disk of 32 MiB, and then a table of 153 MiB in one of its two challenges. Only that table was to be refused.
The hospital stopped within seconds, since it could not write to its data folder. By reading, it would fill the disk again at each restart.

## Cause
The copy was written until the disk was full, and kept while the rest of the table was read. A table that is refused is read again and again, so the disk was full much of the time.
By reading, the copy of large images filled it too, for a moment at each try.

## Fix
Neither copy is begun unless the whole of it would leave 16 MiB free. A table's is checked again before each write, since another program may take the room, and is dropped as soon as a write fails.

## Tests
`e2e.TestATableThatTheDiskHasNoRoomForStopsNoOtherChallenge` was seen to fail without the fix.
`hospital.TestATableThatCannotFitIsNotWrittenAtAll` and `records.TestImagesThatCannotFitAreNotWrittenAtAll` were seen to fail without the check for room.

## Cost
Such records need 16 MiB more of free disk. A CSV file's room is reckoned from its lines, so blank ones count. A quota that the file system does not report is still met for a moment at each try.

## What was tried and failed
Nothing.

## Attempts to break the fix
A second reading followed each way out of a failed copy, and found no file left open, no use of a closed one, and no table taken in part. It tried no new disk, and noted two limits.
Images are checked once, so two sets that are read at the same time can each be promised the same room. And room is reckoned in the file system's block size, as a member's is,
which overstates it where fragments are smaller. In both cases the copy fails and is dropped as before the fix.
