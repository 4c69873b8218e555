# F682: restored settings rejoined a challenge that had been left since

**Status:** fixed

**Found by:** an independent test of a hospital's restores.

## How it showed
A hospital's settings said `report = true`, and later `report = false`. When the earlier file was restored beside the same data folder, the hospital reported again.

## Cause
A folder that had seen the settings without the line took any later `report = true` for the operator's edit.

## Fix
For each retired challenge, the data folder keeps the time of the last settings that lacked the line. The line is void in a file that is older than that, and stays so through later edits until the node has read settings without it.
Only times of the settings' file are compared, so a system that gives every file one time can still rejoin. The note goes once a line has counted.

A copy that gets a new time is [F683](F683-a-copy-of-old-settings-rejoins.md).

## Cost
An operator who means to rejoin by moving an older file back, or whose clock has gone back, must take the line out and write it again. `hospital enrol` says so. Each reading of the settings takes one more small read for each retired set.

## Tests
`enrolment.TestAReportTrueInOlderSettingsUndoesNoRetirement`, seen to fail.
