# W134: on few events, chance can take a C-index past its limit

**Status:** open. If a score or a subgroup has only just enough events for a C-index, as on 150 to 400 records, chance puts up to one in twenty a little over 0.005 from the library's own.

## How it showed
In 12 intervals and 24 bins, a C-index missed its limit in 25% to 45% of made-up test sets of 100 records, in 9% to 23% of those of 200, and in up to 10% of those of 400.

## Cause
The order within an interval or a bin is unknown, and counts as half right. On few records it does not average out.

## Fix
In part. With exact counts there are now 24 intervals by default. A C-index is left out if some three standard deviations of that chance pass the limit, which is under about 100 events.
Just above that, 1% to 5% still miss it. From 800 records on, none of 1,800 did.

## Tests
`metrics.TestACIndexOnFewEventsIsCloseOrLeftOut` was seen to fail without the rule. `TestChanceNeverTakesACIndexPastItsLimit` is expected to fail.

Tests that changed: `metrics.TestChosenTablesLoseLittle` and `make test-outcomes` take the default table, which is now the larger one, with the same limits.

## Cost
With exact counts, a time has twice as many counts. A small subgroup has no C-index.

## What was tried and failed
A stricter rule took the figure from real studies of 600 to 4,000 records whose gaps were well within the limit. Only the worst case could rule out every miss, and that is over the limit for any table.
