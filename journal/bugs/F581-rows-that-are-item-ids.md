# F581: the converter takes rows that are item ids for steps

**Status:** open

**Found by:** an independent attempt to break the fix of F424.

## How it showed
Two patients' tables had the same channels as numbered rows, in different orders, and were converted so.

## Cause
Rows that have been sorted by time keep their old numbers, in any order, and look the same.

## Attempts
To refuse numbered rows in another order would refuse such sorted tables, which are usual and right. Not tried: going by the name of the index.

## Tests
`test_rows_that_are_item_ids_keep_their_order`, which is marked.
