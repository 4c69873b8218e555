# O9: `check-backup` believes a changed summary

**Status:** fixed

**Found by:** an independent test of backups.

## How it showed
One flipped bit in `backup.json` turned an incomplete backup into a sound one.

## Fix
The manifest has a checksum of itself, and must be byte for byte what would be written for its content. One from version 2 has none, so it is never called sound.

## Cost
None.

## Tests
`backup.TestEveryChangedBitOfAManifestIsFound`.
