# F325: the same patients are enrolled twice, beside a set of version 1

**Status:** fixed

**Found by:** an independent test of upgrades.

## How it showed
Version 1 had enrolled a file with a column `patient_id`, alone or beside row numbers in `id`. Later stays of the same patients, under the same ids, were enrolled in another challenge. `hospital withdraw` did not know their ids, even with `report = false`.

## Cause
A column that only looks like one of ids was read for withdrawals, and not for overlaps or for the check that an id exists. It was noted only beside `id`, only if it was the first such column, and one empty cell made it unreadable.

## Fix
Every such column is noted and read, gaps and all, unless `id_column` says which has the ids. A new set is compared with each, and a withdrawal knows the ids in each.

## Cost
A new set whose ids only happen to equal those of such a column is refused until `id_column` or `allow_look_alike_records` says so. A set that was enrolled without ids stops reporting if such a column has a patient who has withdrawn. With `one_row_per_patient` it used to go on counting them.

## Tests
`enrolment.TestAColumnOfIDsThatWasPassedOverStillShowsItsPatients`.
