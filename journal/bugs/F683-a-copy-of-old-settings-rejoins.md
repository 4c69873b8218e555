# F683: a fresh copy of old settings rejoins a challenge

**Status:** open

**Found by:** an independent test of a hospital's restores.

## How it shows
As [F682](F682-restored-settings-rejoin.md), but the old settings come back by a plain `cp`, or from version control, which gives the file a new time.
It also shows with old times, if the hospital had left by restoring a still older file (F782, from an independent test). That looks like an operator who swaps two files on purpose.

## Cause
Writing `report = true` is the documented way to rejoin. An operator who turns `false` back into `true` leaves the same bytes, with the same new time, as such a copy does. The data folder and the ledger are the same too, so no node can act differently on the two.

## What was weighed
A fix must change how one rejoins: by a setting that names the retirement, as `withdrawn_replaces` names a list. That would break every script and operator that follows version 2's guide, and was not built.
Waiting for `hospital enrol` would not do, since an operator may well run that after a restore.

## Tests
`enrolment.TestACopyOfOlderSettingsUndoesNoRetirement` is marked. Its steps are those of the case "written afterwards" in F682's test, which must rejoin until the way to do so changes.
