# L9: an archive that was not mounted swallowed evidence, and one that hung stopped scoring

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A member restarted while its archive's storage was away. It moved its evidence to the bare mount point, deleted it from the data folder, and
said that it was whole. With storage that hung, two requests from a stranger kept every hospital from getting a model.

## Cause
A missing folder was the only sign of missing storage, and a mount point is always there. Reads of the archive took the API's two turns on
the disk.

## Fix
- At its first start with an archive, a member leaves a mark on the storage, and notes that in its data folder. A move looks for the mark
  before it writes, and again before it deletes. While storage that holds evidence lacks the mark, the member is not whole.
- Reads that may reach the archive have turns of their own.

Since [L60](L60-first-start-unmounted.md) the operator makes the mark, and the data folder holds no note of it.

## Tests
`TestEvidenceStaysInTheDataFolderWhileTheArchiveIsNotMounted`, `TestAnOpenChallengeNeverWaitsForTheArchive` and
`TestEvidenceStaysIfTheArchiveIsNotMounted`. Each was seen to fail without the fix.

## Cost
Two small files in the data folder, and one on the storage. An operator who replaces the storage must delete one of them.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading found that a first start, or one on an empty data folder, still marks a bare mount point (L60), and that storage which hangs still stopped repair (L61).
