# W252: if only some times are those of visits, a C-index can pass its limit

**Status:** open. If some of a study's times are heaped on visits and the others are known to the day, about one C-index in 2,000 is from 0.005 to 0.008 off, mostly after a small sample or in a small table.

## How it showed
In the measurements for [W251](W251-times-of-visits.md), 10 of 892 such figures were wrong, where 80 of 728 had been. Most had visits every 91 days, or a very strong model, and a sample of 500 records or fewer.

## Cause
A table does not show which of an interval's records have the very same time. One step for all intervals gets that right only on average.

## Fix
In part, by W251, and by [W273](W273-heaps-shared-their-intervals.md), which gives a heap an interval to itself where the table has room.
With 24 intervals or more, 7 of 1,143 figures are then wrong, by up to 0.0064. With 12, 6 of 480 are, and with 8, 17 of 374.

A wider search in the third pass found worse. With a sample of 150, the default table gave a C-index of 0.881 as 0.902. Each of the sample's few events between the visits ended an interval,
so none seemed to hold two times, and the step became months. Three things changed:

- A step is also judged on the grid without the ends that only one event has, and heaps are set apart if it fails there.
- With exact counts, a target is marked `heaped` if its sample has more ties than the written resolution implies, or heaps were set apart, or one time has a tenth of its events.
- Such a target's C-index, in 32 intervals or fewer, is left out if a part of the pairs in unknown order, what the bins lose and 3.25 deviations of chance add up to the limit. In under 24 bins it has none.

The tables for 8 to 15 subgroups now keep 24 bins, in 16 or 12 intervals. These are made-up studies and 17 real ones, with all, some or only the events' times on visits every 7 to 182 days,
samples of 150 to 1,500, and 400 to 10,000 records. The last columns are on other seeds than those on which the rules were chosen, with three deviations, and from before a tenth of the events made a heap:

| intervals by bins | given before, of 1,242 | of those wrong | the worst | given after, of 2,913 | of those wrong | the worst |
| --- | --- | --- | --- | --- | --- | --- |
| 48 by 24 | 1,210 | 7 | 0.0195 | 2,760 | 1 | 0.0075 |
| 24 by 24 | 1,142 | 5 | 0.0091 | 1,945 | 0 | 0.0048 |
| 16 by 24 | | | | 1,296 | 0 | 0.0041 |
| 12 by 24 | 1,132 | 11 | 0.0068 | 913 | 3 | 0.0081 |
| 12 by 16 | 664 | 8 | 0.0083 | 101 | 1 | 0.0065 |

On a last seed, with that too, one of 1,230 was wrong, by under 0.0001 past the limit.

Two more changes came of a hostile reading:

- The step stays as written if the sample is not heaped without its largest heap. With one early heap, on fresh seeds, 19 of 8,744 figures were wrong before, by up to 0.013, and 3 of 8,624 after, by up to 0.0076.
- If an event of the sample lies within half a step of another, or of the start, the step is taken to misjudge at least 3% of the pairs, so heaps are set apart where that does better. A sample with events on days 1 and 2,
  and then none until the visit on day 14, had made one time of days 3 to 14, and a C-index of 0.850 was given as 0.878 in the default table. Of 1,499 such small samples, 7 figures were wrong without this, 2 with 1% and 1 with 3%.
  With some or all times on visits, on fresh seeds, 6 of 7,449 figures were wrong before both changes, by up to 0.021, and 5 of 7,303 after, by up to 0.0061. Four of those had a heap at 0, in 16 intervals or fewer.

## Tests
`challenge.TestVisitsThatOutnumberTheIntervalsTakeNoCIndexPastItsLimit` has lost its mark. It and `TestTimesOfWhichOnlySomeAreOfVisitsTakeNoCIndexPastItsLimit` keep their tables, and also take the new ones.
The studies of `TestASmallSampleTakesNoIntervalForOneTime` and `TestAHeapAtTheStartTakesNoCIndexPastItsLimit` were seen to fail without their fixes. `TestHeapsAreNotedWhereCountsAreExact` holds the mark.
`TestOneHeapTakesNoCIndexPastItsLimitOnAnySeed` has lost its mark, and is otherwise as it was. `TestAnIntervalInWhichASampleShowsOnlyAVisitIsNotTakenForOneTime` was seen to fail without its fix.
`TestMostTimesOnVisitsTakeNoCIndexPastItsLimitOnAnySeed` is expected to fail. `TestAnOrganiserIsToldOfATableThatWillLeaveModelsWithoutAFigure` holds the warning.

## Cost
A target has one more field. Of the studies above, 95% have a C-index in the default table, where 97% had, 67% in 24 by 24, where 92% had, and 31% in 12 by 24, where 91% had.
With 16 subgroups or more, a heaped study has none, and `challenge check` and `member admit` say so. Its scores are still listed in order. The last two changes cost about 2% of the figures of heaped studies.

## What was tried and failed
Limits from 0.5% to 20% on the pairs that the step may misjudge were measured. A lower one keeps the old resolution more often, with which more figures are wrong. The fewest were wrong from 4% to 6%.
Refusing a challenge whose grid still misjudges much of its sample was measured after W273. From 5% it would stop 4 of the 30 wrong figures and 2 right ones, from 3%, 13 and 53, and from 2%, 15 and 128.
The others do not show in the sample, and a refusal leaves a whole study with no figure, so it was not built.

A share of ties for each interval among the challenge's terms was built and measured, on 1,740 studies in five tables. With only some times on visits, 44 of 4,036 figures were wrong without it, 63 of 4,098 with the sample's shares,
and 55 of 4,095 with the shares of all the records. The ties were not the main cause: extrapolation has little weight between heaps, and the loss that it would have made up for was not allowed for. It was not kept.
The same allowance for every target, heaped or not, took the figure from ordinary studies on 6,000 records in 8 and 12 intervals.

## Attempts to break the fix
The search above, on its own seeds. It found that a heap at the very start went unmarked, with 28 or more of 80 such studies wrong in 12 by 24, and none once a tenth of the events made a heap.
A hostile reading, on some 10,000 fresh studies, found the gap of 0.028 that is described above. The two changes that came of it have had only the fresh seeds that are given there.
