# F581: the converter takes rows that are item ids for steps

**Status:** fixed

**Found by:** an independent attempt to break the fix of F424.

## How it showed
Two patients' tables had the same channels as numbered rows, in different orders, and were converted so.

## Cause
Rows that have been sorted by time keep their old numbers, in any order, and look the same.

## Fix
The guesses are gone. The converter picks a table's columns by the names that the challenge or the operator gives, ignores its index, and refuses every other labelled form.

## Cost
A program that gives the converter tables or WFDB records must give `challenge=` or `channels=`. Series and other labelled forms must become tables or arrays.

## Tests
`test_every_other_labelled_form_is_refused`, `test_columns_are_picked_by_name_whatever_the_index`.
