# S310: a hospital that has served nothing retires a new challenge after a fork

**Status:** fixed

**Found by:** the outside check, whose *signed-loss* fails on it with seed 6001.

## How it showed
A hospital had lost its disk, and served nothing since. It followed a fork as the guide says, by deleting `seen`. `hospital enrol` then refused a new challenge as retired, until
its operator added `report = true`. Nothing is lost or leaked.

## Fix
A folder without `seen`, and with nothing served, looked like one with no memory. To trust every stamped folder would not be safe: the hospital may have reported from a disk that it lost,
and the fork may have forgotten that. So before a folder is stamped, it notes in `earlier` each challenge on which the ledger shows a report of the hospital's, counted or owed.
After a fork it retires those and what it has served, and nothing else.

That also closes a gap. A new folder that had served one challenge was trusted for all, even one that it had reported on only from its lost disk.

## Tests
`e2e.TestAHospitalThatHasServedNothingRetiresNothingWhenItFollowsAFork` has lost its mark, and is otherwise unchanged. `history.TestAForkRetiresWhatWasReportedOnBeforeTheFolderWasUsed` is new.

## A folder from version 1
One that was already stamped never got `earlier`, so it was doubted once `seen` was deleted. The node now gives it that at its first reading of the ledger, which must come before the fork.
`history.TestAFolderOfVersion1ThatServedNothingRetiresNoNewChallenge` has lost its mark.
