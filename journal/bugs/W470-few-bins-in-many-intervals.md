# W470: in 16 bins and many intervals, a strong model's C-index was too low

**Status:** fixed in pass 4

**Found by:** a search for wrong figures.

## How it showed
In the search for [W252](W252-only-some-times-are-of-visits.md), with `bins = 16` and the default 48 intervals. For times in whole days, and a strong model on 1,500 records, 7 of 38 figures were over 0.005 off.

## Cause
In under 24 bins, chance is added in full to what the bins lose. That was done only in 32 intervals or fewer, though more intervals give back nothing of that loss.

## Fix
It is done in any number of intervals. A heaped time likewise has no C-index in 16 to 23 bins, however many intervals it has.

## Tests
`challenge.TestFewBinsInManyIntervalsTakeNoCIndexPastItsLimit` was seen to fail without the fix.

## Cost
All 38 of those figures are now left out. No default table has such a size, and `challenge check` already warned of it.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading of it and of [W252](W252-only-some-times-are-of-visits.md), which describes that, took tables of 16 and 20 bins too. It found no crash, and none that lacked both a figure and a warning.

Its author looked for wrong figures. Of 8,415 figures in tables that were sized by hand, one was wrong, by 0.0060, in 16 bins after a sample of 200. That is taken for the chance of [W134](W134-a-c-index-on-few-events.md).
