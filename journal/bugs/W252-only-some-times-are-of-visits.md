# W252: if only some times are those of visits, a C-index can pass its limit

**Status:** open. If some of a study's times are heaped on visits and the others are known to the day, about one C-index in 90 is from 0.005 to 0.015 off.

## How it showed
In the measurements for [W251](W251-times-of-visits.md), 10 of 892 such figures were wrong, where 80 of 728 had been. Most had visits every 91 days, or a very strong model, and a sample of 500 records or fewer.

## Cause
A table does not show which of an interval's records have the very same time. One step for all intervals gets that right only on average.

## Fix
In part, by W251.

## Tests
`challenge.TestTimesOfWhichOnlySomeAreOfVisitsTakeNoCIndexPastItsLimit` is expected to fail.

## Cost
None.

## What was tried and failed
Limits from 0.5% to 20% on the pairs that the step may misjudge were measured. A lower one keeps the old resolution more often, with which more figures are wrong. The fewest were wrong from 4% to 6%.
Not tried: a share of ties for each interval among the challenge's terms, or refusing a challenge whose sample no step fits.

## Attempts to break the fix
There is none to break.
