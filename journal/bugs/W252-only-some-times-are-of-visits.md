# W252: if only some times are those of visits, a C-index can pass its limit

**Status:** open. If some of a study's times are heaped on visits and the others are known to the day, about one C-index in 160 is from 0.005 to 0.011 off, and one in 35 in the small tables for eight subgroups or more.

## How it showed
In the measurements for [W251](W251-times-of-visits.md), 10 of 892 such figures were wrong, where 80 of 728 had been. Most had visits every 91 days, or a very strong model, and a sample of 500 records or fewer.

## Cause
A table does not show which of an interval's records have the very same time. One step for all intervals gets that right only on average.

## Fix
In part, by W251, and by [W273](W273-heaps-shared-their-intervals.md), which gives a heap an interval to itself where the table has room.
With 24 intervals or more, 7 of 1,143 figures are then wrong, by up to 0.0064. With 12, 6 of 480 are, and with 8, 17 of 374.

## Tests
`challenge.TestVisitsThatOutnumberTheIntervalsTakeNoCIndexPastItsLimit` is expected to fail.

## Cost
None.

## What was tried and failed
Limits from 0.5% to 20% on the pairs that the step may misjudge were measured. A lower one keeps the old resolution more often, with which more figures are wrong. The fewest were wrong from 4% to 6%.
Refusing a challenge whose grid still misjudges much of its sample was measured after W273. From 5% it would stop 4 of the 30 wrong figures and 2 right ones, from 3%, 13 and 53, and from 2%, 15 and 128.
The others do not show in the sample, and a refusal leaves a whole study with no figure, so it was not built. Not tried: a share of ties for each interval among the challenge's terms.

## Attempts to break the fix
There is none to break.
