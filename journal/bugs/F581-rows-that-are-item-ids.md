# F581: the converter takes rows that are item ids for steps

**Status:** open

**Found by:** an independent attempt to break the fix of F424.

## How it showed
Two patients' tables had the same channels as numbered rows, in different orders, and were converted so.

## Cause
Rows that have been sorted by time keep their old numbers, in any order, and look the same.

## Fix
In part. Numbers are held to their places, as names are, if their index is named `itemid`, `channel`, `lead`, `concept_id` or the like, as it is after a pivot.
Under any other name, or none, the same numbers in another order are refused if all are 1,000 or more and they are not a run. Old row numbers are not shared by two patients like that.

## What is left
Small ids, or ids that differ between patients, in an index with no such name. To refuse those would refuse sorted tables, which are usual and right.
To take every named index for channels unless its name is that of a time would refuse `row_id`, `visit`, and times in other languages.

## Cost
Events that are indexed by their item, and in which no patient has an item twice, must be given as arrays.

## Tests
`test_a_series_keeps_its_channels_in_order` was seen to fail without the fix. `test_small_ids_in_an_index_with_no_name_keep_their_order` is marked.
