# L60: a first start took a bare mount point for the archive's storage

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of L9.

## How it showed
In a hostile reading of L9's fix. If the storage was away at a member's first start with it, or at a start on an empty data folder, evidence moved to the bare mount point,
where a later mount hid it.

## Cause
The first start left its mark on whatever folder it found.

## Fix
A running member never makes the mark. `member init` and `member mark-archive` do, and only on a mount point whose file system is not the data folder's.
Any other folder takes the operator's word, `--plain-folder`, and even that is refused while `/etc/fstab` lists a mount point above the folder that is not mounted.
Without a mark, `init` and the log both warn, and the evidence stays in the data folder.

## Tests
`TestAFirstStartMovesNothingToAnUnlistedMountPointThatIsBare`, which was marked and was seen to fail without the fix. New with the fix:
`TestAFolderWithNoStorageOfItsOwnIsMarkedOnlyOnTheOperatorsWord`, and some lines of `profiles.txtar`.

Tests that changed: each that needs evidence to move now marks its archive first, and asserts what it did before. Those are
`TestOnlyFinishedTalliesOfClosedChallengesMoveAndAScrubMendsThem`, `TestEvidenceStaysInTheDataFolderWhileTheArchiveIsNotMounted`, `TestAFirstStartMovesNothingToAListedMountPointThatIsBare`,
`TestRepairAndRebuildDoWithoutAnArchiveThatHangs`, `TestAHospitalCannotMoveTheArchiveBackToTheDataFolder`, `TestAClosedChallengeIsServedFromTheArchive`,
the set-up in `termsfaults_test.go`, `archive-not-mounted.sh`, and the outside check's set-up of a member.

## Cost
One more command for an operator whose archive is a plain folder, or is added after `init`.

## What was tried and failed
Reading `/etc/fstab` alone. An unlisted mount point that is bare is the same in every way as a plain folder.

## Attempts to break the fix
`member init` was run on a bare folder, a new one, a real mount, a folder inside that, a bind mount of the data's file system, and links to a mount and to a bare folder. Only the mount and the link to it were marked, and the rest gave the warning.
Each changed test, `archive-not-mounted.sh` and the outside check's set-up were read against their earlier text. They only gain the mark that the first start used to make.
