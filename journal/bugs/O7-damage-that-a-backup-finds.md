# O7: damage that a backup finds is not mended

**Status:** fixed

**Found by:** an independent test of backups.

## How it showed
With one bit flipped in a model, each backup failed and said to wait for `/health/whole`, which answered 200 throughout.

## Cause
The backup's process read the bytes, and the member went by its cached indexes.

## Fix
The backup tells the running member what it could not read. That reads those blobs again, fetches them, and is not whole until it has them. For damage to the database it scrubs at once.

Two leads beside it were true by the code, and are mended too. A backup did not count the evidence of lies. And it carried its member's record of a finished scrub, so a member on it could pass for whole without its old blobs.

## Cost
A member on a restored backup reads every blob before it is whole.

## Tests
`e2e.TestABackupSaysWhatIsWrongWithIt` and `backup.TestABackupCarriesNoScrubOfItsMembersDisk`.
