# F720: two restores in a row rejoined a challenge

**Status:** fixed

**Found by:** an independent attempt to break the fix of [F682](F682-restored-settings-rejoin.md).

## How it showed
An operator restored old settings without `report = true`, ran `hospital check`, and then restored newer ones with that line. Both were older than the retirement, and the hospital reported again.

## Cause
The time that the data folder kept followed any file without the line, even backwards.

## Fix
It goes back only after a line has been found void, since that is the cure for a clock that was ahead. Two old files that are restored just then cannot be told from that cure, as in [F683](F683-a-copy-of-old-settings-rejoins.md).

## Cost
After a clock has gone back, the first `report = true` is always void.

## Tests
Two cases of `enrolment.TestAReportTrueInOlderSettingsUndoesNoRetirement`, seen to fail.
