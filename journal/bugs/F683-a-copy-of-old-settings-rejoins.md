# F683: a fresh copy of old settings rejoins a challenge

**Status:** fixed.

**Found by:** an independent test of a hospital's restores.

## How it shows
As [F682](F682-restored-settings-rejoin.md), but the old settings come back by a plain `cp`, or from version control, which gives the file a new time.
It also shows with old times, if the hospital had left by restoring a still older file (F782, from an independent test). That looks like an operator who swaps two files on purpose.

## Cause
Writing `report = true` is the documented way to rejoin. An operator who turns `false` back into `true` leaves the same bytes, with the same new time, as such a copy does. The data folder and the ledger are the same too, so no node can act differently on the two.

## Fix
Only `hospital rejoin` ends a retirement, and `report = true` means nothing. The command notes the ledger's height in the data folder, and that overrules only the memos which the ledger had by then.
It returns once a memo of its own is in, which voids any that the node had on its way. The guesses of F323, F453, F682, F720 and F721 are gone.

## Cost
A script that wrote `report = true` must run the command.

## Tests
`enrolment.TestNoSettingsUndoARetirement`, `enrolment.TestRejoiningUndoesOnlyTheRetirementsBeforeIt` and `e2e.TestOnlyTheCommandRejoinsAndNoCopyRepeatsIt`.
