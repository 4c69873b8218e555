# W134: on few events, chance can take a C-index past its limit

**Status:** open. If a table of survival is small, as with eight subgroups or more, and has only just enough events for a C-index, chance puts up to one in twenty a little over 0.005 from the library's own.

## How it showed
In 12 intervals and 24 bins, a C-index missed its limit in 25% to 45% of made-up test sets of 100 records, in 9% to 23% of those of 200, and in up to 10% of those of 400.

## Cause
The order within an interval or a bin is unknown, and counts as half right. On few records it does not average out.

## Fix
In part. A C-index is left out if chance could pass the limit. The estimate of that chance was a third too small, so its three standard deviations let 1% to 5% through.
With exact counts the default table is now 48 intervals by 24 bins, or 24 by 24 with four to seven subgroups, and in those the rule asks for twice as much.
Of 3,885 made-up figures that pass it in those tables, on 70 to 750 records, one missed the limit. Smaller tables, and those with noise, keep the old rule.

## Tests
`metrics.TestACIndexOnFewEventsIsCloseOrLeftOut` was seen to fail without the rule. `TestChanceNeverTakesACIndexPastItsLimit` failed until the rule was doubled, and lost its mark.
`TestTheDefaultTableHoldsACIndexOfAFewHundredRecordsToItsLimit` holds that figures are still given. `TestChanceNeverTakesACIndexInASmallTablePastItsLimit` is expected to fail.

Tests that changed: `metrics.TestChosenTablesLoseLittle` and `make test-outcomes` take the default table, with the same limits. They also hold the tables of 24 and 12 intervals to those, as they did before.
`challenge.TestIntervalsThatASampleShowsToGiveNoCIndexAreRefused` names the same sizes in a new way.

## Cost
With exact counts, a time has 2,352 counts by default, where it had 1,200. A C-index needs about 200 events, and about 300 in 24 by 24, so a small subgroup has none.
Of 78 models on real studies, 56 have one by default, where 68 had, and 44 in 24 by 24.

## What was tried and failed
The doubled rule in small tables too took the figure from a study of 58,000 short stays, and from an ordinary model on 6,000 records in 8 intervals, both well within the limit. With 40 bins, four more of the 78 had a figure, but bins that teams have written for the default 24 would be refused.
Only the worst case could rule out every miss, and that is over the limit for any table.

## Attempts to break the fix
By running: `TestChanceNeverTakesACIndexPastItsLimit` fails with the old rule, but with the new one none of its 300 test sets had a figure. It now also has 100 of 500 records, of which at least 30 must have one.
Nine challenges with the default table of a time or a number, with and without noise and subgroups, were admitted and scored with proofs. With noise, 2,500 records were too few for a number to have its errors.

A second reading found the changed `TestChanceNeverTakesACIndexPastItsLimit` as strict. Its 300 test sets, their seed and their limit are the same, and the new ones are drawn after them.
With the rule halved again it failed, on 5 of those 300. None of the new 100 was wrong then, so they only hold that figures are given.
