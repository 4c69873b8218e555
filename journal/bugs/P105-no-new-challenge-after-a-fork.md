# P105: after a fork, joining a new challenge ended in an error

**Status:** fixed in pass 2

**Found by:** a run of `make test-e2e`.

## How it showed
`make test-e2e` failed twice in two runs. A hospital that had met a fork listed a new challenge, and left out `report = false` for the old one. `hospital enrol` enrolled the new records, and then failed.

## Cause
The fix of [P94](P94-enrol-is-silent.md) made an error of every retired set that the settings did not retire themselves.

## Fix
A retired set that this data folder has served is passed over when some other set is in order, and the command's table leaves it out. It still fails if nothing is in order, or on a folder that never served the set, which were P94's cases.

## Tests
`operator.TestNoHospitalReportsOnItsOldRecordsAfterADisasterWhateverItsSettingsLeaveOut`, unchanged, was seen to fail without the fix. P94's tests are unchanged too.

## Cost
None.

## What was tried and failed
Passing over every retired seat left a hospital that had lost its folder uninformed, which `e2e.TestWhatAHospitalRetiresAfterARestoreThatLostNothing` caught.

## Attempts to break the fix
**One succeeded, by running.** An old copy of a data folder has served the set too. The members were restored with nothing lost, a hospital joined a later challenge, and then went back to a backup from before the restore.
That retired its old challenge with no act of its operator's, and `hospital enrol` gave no error and listed only the later one, even with `report = true` for the old. Before this fix it gave P94's error there.
It was ready for the same sets either way, and by reading the node still logs `not reporting`. The command cannot tell a set that its operator left behind from one that a restore retired.

By reading, the fix changes only what the command says, so no retired set is enrolled or reported on. A retired set that the folder never served, such as a training set that was listed late, still fails the command until it has `report = false`.
