# P105: after a fork, joining a new challenge ended in an error

**Status:** fixed in pass 2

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
