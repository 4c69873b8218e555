# F47: one bad sector, already mended, ends all of a member's backups

**Status:** fixed

**Found by:** an independent test of the operator's tools.

## How it showed
A member had fetched a report again whose sector gave EIO, and was whole. Every backup still failed on that sector.

## Fix
A backup reads packs as the store does, with zeros for such a sector, and then counts the blobs that it has. The bytes now pass through the process, so a file system cannot share them with the original.

## Tests
`backup.TestOnlyAPackIsCopiedPastABadSector`.
