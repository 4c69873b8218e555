# W252: if only some times are those of visits, a C-index can pass its limit

**Status:** fixed. The C-index is exactly Harrell's for the step model, with times on the challenge's grid, however they are heaped.

**Found by:** the work on the fix of W251.

## How it was closed
By [figures that are true by construction](../2027-01-08-figures-of-the-step-model.md), which changed the promise. `challenge.TestHoweverTimesAreHeapedTheCIndexIsHarrellsOnTheGrid` holds it.
Scores of version 1 keep their figures. The fixes and tests below are those of version 1, and left this: Pass 4 narrowed it twice, but if only the healthiest few are on visits, a C-index can still be 0.01 off, mostly in a small table whose sample is not marked as heaped. What chance alone does is [W134](W134-a-c-index-on-few-events.md).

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

Last, with exact counts, a challenge's file is refused in two cases if its sample shows visits: a tenth of the events are on times that each have eight more than the two steps on either side together.

- The sample has under 200 records, or under 500 if the table would take the step of the visits for that of all times. With one time in 50 between the visits, 86 of 600 studies had a wrong figure after a sample of 100,
  31 after 150, 17 after 200, 4 after 300 and none after 500. Those 17 and 4 are just the ones that are now refused at their size.
- The file gives a `grid` that misjudges the ties of over 1% of the sample's comparable pairs. A limit of 0.5% stopped no more wrong figures, and 108 more right ones, of 1,156.

Neither holds if the file gives `resolution`, as terms that were written out do, or asks for so few bins that the figure is a coarse one. These are 5,697 made-up studies, on other seeds than those on which the rules were chosen,
with samples of 100 to 1,000 and 1,300 or 3,000 records. In 1,258 the times were exact or in whole days, and none of those was refused. Nor was any of 221 samples from 17 real studies, of 100 to 2,000 records, in the default table.

| table | given before | of those wrong | the worst | given now | of those wrong | the worst |
| --- | --- | --- | --- | --- | --- | --- |
| the default | 4,823 | 20 | 0.024 | 3,881 | 6 | 0.011 |
| that for 12 subgroups | 1,704 | 12 | 0.024 | 1,340 | 2 | 0.011 |
| a `grid` of 24 to 48 equal steps, given by hand | 1,538 | 114 | 0.025 | 568 | 24 | 0.010 |

The six by default had a sample of 100, with too few events on any one time, or only on the first, to show visits; one had exact times. Of the 24, nine had exact times or whole days, and were up to 0.007 off,
so a grid that is given by hand can miss the limit without any heap.

### Pass 4

Each remedy that was left was built and measured, on made-up studies of 11 kinds: exact times, whole days, and all, most, some or only the events' times on visits, even or not, rounded up or to the nearest.
They had samples of 100 to 2,000, 600 to 10,000 records, three kinds of censoring, smooth risks or a tree's, and the default table or one for subgroups. All counts were exact.

| remedy | what it did | kept |
| --- | --- | --- |
| a sample of 200 for every time | 25 of 3,154 figures were wrong after 100 or 150 records, and 6 of 11,608 after more | yes |
| 500 for every heaped time | with the next two remedies, 5 of 6,993 were wrong after 200 or 300, and none of 7,586 after more | yes |
| visits set apart though the sample shows no event between them | those 6 became 2 of 11,367. In the table for noise it took a fifth of the figures, and the others were further off | with exact counts |
| the same, but keeping the visits' step | 3 of 11,452 | no |
| the allowance for heaps in over 32 intervals | it took 3% of the figures, and with them 3 of 11 wrong ones | yes |
| a `grid` or a `resolution` by hand, held to the allowance for heaps | 25 of 1,438 were still wrong with a grid, where 47 of 1,780 were. With the step of the visits, true or not, 367 of 4,304 were | no |
| refusing both beside a labelled sample | no such figure is given | yes |

Terms that were written out have a grid, a resolution and only the hashes of their sample. They are still read, but may have been changed by hand, so `member admit` refuses them if they have such a time.
Nothing is refused with noise, with under 16 bins, or with no labelled sample, for none of which a limit is promised. The two refusals of the third pass are gone, since these include them.

Searches that were aimed at large heaps then found three more causes, each with samples of 500 or more:

- If nearly every event is on one visit, the comparable pairs rest on a tree's rarest risks, which share a tied bin with others. Figures were up to 0.0097 too low. A heaped time now has none if one interval's events are over four fifths of the records.
- A first interval of one step also holds the time 0, and a table took the two for one. Figures were up to 0.013 too high. With exact counts, 0 now gets an interval to itself, and the time is marked as heaped.
- A heap at 0 in 16 intervals or fewer left figures up to 0.011 too low. A twentieth of the events now make a heap there, and in so few intervals the allowance for heaps is half as large again.

With all of that, on fresh seeds, no figure was wrong in any of three searches:

| search | figures given | the worst |
| --- | --- | --- |
| all 11 kinds | 5,586 | 0.0044 |
| strong models and very large heaps | 3,368 | 0.0049 |
| events within days, and some at the time 0 | 3,258 | 0.0044 |

The rules rest on such measurements, and on no proof. Two of those searches are of the kinds that had just found a cause, so a kind of study that none has tried may still hold another. The attempts below found some.

### Pass 4, after those attempts

No grid and no estimate changed. More figures are left out, by one more mark and three more rules for a heaped time:

| cause | what is done |
| --- | --- |
| only the censored are heaped, and the mark looked only at events | a twentieth of the sample censored at one time, before its last event, also marks it |
| records censored at 0 count for pairs that they do not have, in any size of table | no figure if over a tenth are censored in a first interval that is the time 0, or holds several times |
| who is on visits depends on the risk, so the pairs in unknown order move even a weak model's figure | no figure in 32 intervals or fewer if those are over 2% of the pairs. At 3% some were still wrong |
| the step is that of the visits, so times between them count as tied | no figure in 16 intervals or fewer with such a step |

The hostile reading's studies were written anew from its description, as 26 kinds, and each of its four failures showed again. These are 9,866 studies, on other seeds than those on which the rules were chosen, with samples of 200 to 1,000, and 1,500 or 8,000 records:

| intervals by bins | given before | of those wrong | the worst | given now | of those wrong | the worst |
| --- | --- | --- | --- | --- | --- | --- |
| 48 by 24 | 9,096 | 14 | 0.0082 | 8,223 | 0 | 0.0044 |
| 24 by 24 | 8,533 | 37 | 0.015 | 5,988 | 0 | 0.0046 |
| 16 by 24 | 6,369 | 52 | 0.015 | 4,059 | 0 | 0.0039 |
| 12 by 24 | 5,176 | 68 | 0.024 | 3,037 | 0 | 0.0040 |
| `steps` or `bins` by hand, with [W470](W470-few-bins-in-many-intervals.md) | 14,264 | 56 | 0.017 | 8,415 | 1 | 0.0060 |

That one had exact times, 16 bins and a sample of 200.

**A harder search still found misses, so the bug stays open.** Of 14,866 figures, in 11 kinds that were aimed at these rules, 13 were wrong, by up to 0.0091. They were of seven studies, in each of which only the healthiest twentieth or fifth were on visits.
Eleven had a sample that was not marked, and one was in 48 by 24. Two such kinds were then drawn 40 times each, in 12 intervals: 2 of 8 and 5 of 8 figures were wrong, by up to 0.0104. The first had no wrong one of 40 by default.
A sample cannot tell so slight a heap from chance. Only holding every small table to these rules would stop most of them, and that would take the figures of studies with exact times or whole days as well.

## Tests
`challenge.TestVisitsThatOutnumberTheIntervalsTakeNoCIndexPastItsLimit` has lost its mark. It and `TestTimesOfWhichOnlySomeAreOfVisitsTakeNoCIndexPastItsLimit` keep their tables, and also take the new ones.
The studies of `TestASmallSampleTakesNoIntervalForOneTime` and `TestAHeapAtTheStartTakesNoCIndexPastItsLimit` were seen to fail without their fixes. `TestHeapsAreNotedWhereCountsAreExact` holds the mark.
`TestOneHeapTakesNoCIndexPastItsLimitOnAnySeed` has lost its mark, and is otherwise as it was. `TestAnIntervalInWhichASampleShowsOnlyAVisitIsNotTakenForOneTime` was seen to fail without its fix.
`TestAnOrganiserIsToldOfATableThatWillLeaveModelsWithoutAFigure` holds the warning.

In pass 4, `TestTimesBetweenVisitsThatALargeSampleMissesTakeNoCIndexPastItsLimit` lost its mark, and is otherwise as it was.
`TestMostTimesOnVisitsTakeNoCIndexPastItsLimitOnAnySeed` and `TestTimesBetweenVisitsThatASampleMissesTakeNoCIndexPastItsLimit` made their tables without a file, from samples that are now refused, and in that form they still fail.
They were replaced: the same studies, seeds, samples and limit now go through a challenge's file, which must be refused or give no wrong figure. Each also takes a sample of 500, which must give figures.
`TestVisitsThatASampleOrAGridCannotHoldAreRefused` follows the new refusals, so five of its files that were accepted no longer are. Two tests of the tables' sizes have a sample of 500, where it had 100.
`TestOneVisitWithNearlyEveryEventTakesNoCIndexPastItsLimit`, `TestTimesOfZeroTakeNoCIndexInFewIntervalsPastItsLimit` and `TestAGridOrAResolutionThatIsGivenByHandTakesNoCIndexPastItsLimit` were seen to fail without their fixes.
`TestTimesThatAreNotHeapedNeedASampleOfOnly200` holds that a figure is still given, and the script `institutions` holds the refusal by `member admit`.
`TestRecordsCensoredAtTheStartTakeNoCIndexPastItsLimit` has lost its mark, and is otherwise as it was. Each study of `TestHeapsThatATableCannotShowTakeNoCIndexPastItsLimit` was seen to fail without one of the last four changes.
`TestAnOrganiserIsToldWhatHeapsMayCost` holds the warnings. `challenge.TestHeapsThatASampleDoesNotMarkTakeNoCIndexPastItsLimit` is expected to fail.

## Cost
A target has one more field. Of the studies above, 95% have a C-index in the default table, where 97% had, 67% in 24 by 24, where 92% had, and 31% in 12 by 24, where 91% had.
With 16 subgroups or more, a heaped study has none, and `challenge check` and `member admit` say so. Its scores are still listed in order. The last two changes cost about 2% of the figures of heaped studies.
The refusals stop far more right figures than wrong ones: 928 for 14 by default, where an organiser must find a larger sample, and 880 for 90 with a grid.

Since pass 4, an organiser with exact counts and a labelled sample cannot choose the intervals, except by `steps`, and needs a larger sample. To admit written-out terms again takes the sample's file.
Of the 17 real studies of `make test-outcomes`, put through a file, 16 give both models a C-index, within 0.002. The other, grace, has a heap of early deaths and a sample of 333, and is asked for 500.
The larger allowance takes a fifth to a quarter of the figures that heaped studies had in 12 or 16 intervals.

The last rules take far more right figures than wrong ones, as their table shows, and 178 of its studies are now asked for a sample of 500. Exact times lost no figure in a default table.
Whole days lost 2 of 682 in 48 intervals, and from 5% to 7% in the tables for subgroups, since a study with many events or exits on one day counts as heaped.
The 16 real studies keep their figures in 48 by 24. Two, dataDIVAT1 and acath, now have none with four subgroups or more.

## What was tried and failed
Limits from 0.5% to 20% on the pairs that the step may misjudge were measured. A lower one keeps the old resolution more often, with which more figures are wrong. The fewest were wrong from 4% to 6%.
Refusing a challenge whose grid still misjudges much of its sample was measured after W273. From 5% it would stop 4 of the 30 wrong figures and 2 right ones, from 3%, 13 and 53, and from 2%, 15 and 128.
The others do not show in the sample, and a refusal leaves a whole study with no figure, so it was not built.

A share of ties for each interval among the challenge's terms was built and measured, on 1,740 studies in five tables. With only some times on visits, 44 of 4,036 figures were wrong without it, 63 of 4,098 with the sample's shares,
and 55 of 4,095 with the shares of all the records. The ties were not the main cause: extrapolation has little weight between heaps, and the loss that it would have made up for was not allowed for. It was not kept.
The same allowance for every target, heaped or not, took the figure from ordinary studies on 6,000 records in 8 and 12 intervals.

A blunter rule was built in pass 4: no C-index with exact counts in 16 intervals or fewer if over 2% of the pairs share one, heaped or not. The marked test then passed.
But 80 ordinary studies in whole days, on 8,000 records in 12 or 16 intervals, all had a right figure without it, and none had one with it. It was not kept.

## Attempts to break the fix
### In pass 4, of the last mark and three rules

A hostile reading looked for what those broke, and not for more wrong figures. It found reasons that misled, which is [W485](W485-a-reason-that-blamed-the-table.md), and nothing worse.

- Of 336 files, with 14 ways of writing times in 8 tables, 265 were accepted, and each gave the same terms when it was written out and read again. As many were accepted before the change.
- Their 11,130 tables included those with no record, one record, no event, and all records at the time 0, censored or not. None crashed or gave a NaN, and no figure that was left out kept its interval or its bound.
- In 116 of the 265, neither of two models had a C-index on 30,000 records, where that was so in 36 before. Each of the 116 had a warning, though it may say only that there may be no figure. No warning that no model would have one was false.
- On real nodes, with two subgroups and with one time or two, a figure that was left out had no value or rank in Python or on the command line. A receipt and the JSON were read for one time, and the pages and the CSV for two.
  A mean was left out with it, and a sound subgroup or target kept its own. A subgroup with no records cannot be enrolled.
- `make example-survival` gives all nine figures. `TestRecordsCensoredAtTheStartTakeNoCIndexPastItsLimit` lost the three lines of its mark, and nothing else.

Two documents were mended. The organiser's guide advised the visits' step, `heaped` and 8 intervals or more for a time with no sample, which now gives no figure in 16 or fewer, with a warning.
The reference said that a score with no figure among heaped times is listed last, but it is listed by its table's own figure. Noise, a team's own bins and the blind final were not tried.

### In pass 4

**A hostile reading broke the fix, so the bug is open again.** It put made-up studies of 18 kinds through a challenge's file, and held each figure against Harrell's on 1,500 and 8,000 records.
Among them were uneven schedules, windows round a visit, round numbers, midpoints, two sites, censoring at the last visit, and visits for only the healthier patients. Samples had 200 to 1,000 records, and bins were fitted to those alone.

| table | figures given | of those wrong | the worst |
| --- | --- | --- | --- |
| the defaults for 0, 4, 8 or 12 subgroups | 16,616 | 5 | 0.0141 |
| the same on fresh seeds, after [W450](W450-the-time-zero-took-a-heaps-interval.md) | 6,929 | 4 | 0.0095 |
| `steps` or `bins` by hand | 9,120 | 10 | 0.0127 |

Only one of the 19 was in 48 by 24, at 0.0052. Most were on 8,000 records, so they are not the chance of W134. These kinds were then drawn 60 times each:

| study | table | figures given | of those wrong | wrong before pass 4 |
| --- | --- | --- | --- | --- |
| events to the day, and most of the censored at their last yearly visit, which is the start | 8 subgroups | 77 | 74 | 120 of 120 |
| the same, with another hazard | `steps = 12` | 37 | 36 | not run |
| weekly visits for most, and a weak model | 12 subgroups | 61 | 28 | 36 of 73 |
| nearly every event at one midpoint, and the censored at 0 | the default, with about 9 intervals | 23 | 6 | 6 of 23 |

The first and the third had no wrong figure of 120 with no subgroups. Records that are censored at 0 can be compared with no later event, but a table that has them in its first interval counts half of those pairs.
Where 0 has its own, the figure is too low, most likely since extrapolation joins that with the next. The other causes were not looked into then, and the remedies above came later. To give no heaped time a figure in 16 intervals or fewer
would stop many of these, but also right ones of studies that have only a few visits, and none that the sample does not mark.

It also found two bugs that the fix had brought, and both are fixed: W450 and [W451](W451-a-check-that-members-would-refuse.md). One more cost is that a study with only a few visits can be refused for crowded intervals after a sample of 1,000.
A `grid` is then no way out, and only noise, under 16 bins or a sample with no labels is. Of 12,451 studies, 46 with a sample of 500 or more were refused for crowding, as they were before with no `grid`, and 42 for a grid of only one value.

The tests that changed are as strict. With the refusals turned off, both that were replaced fail, and the two of the tables' sizes pass with their larger sample. On the code from before the fix,
the two that lost their marks fail, as do the three new ones of figures and that of the refusals. The two that were replaced pass there, since the third pass had refused their samples already.

On real nodes, a challenge with a heaped time and a number was checked, admitted, scored through the Python package to within 0.001, amended and downloaded. A later one on the same records was enrolled and scored as well, and one with noise was approved alike from its file and from its download.
`make example-survival`, `make test-outcomes`, `make demo` and the outside scenarios `several-targets`, `time-and-number` and `same-records`, on seed 4252, all passed. A team's own bins and a subgroup's own figure were not searched.

### Before pass 4

A short hostile reading of the two refusals found no crash, and no terms that could not be read again. **It found that one piece of their advice leads back to wrong figures.**

- It read 3,072 files, of 16 kinds of made-up study, with samples of 100 to 1,000, with and without a `grid`. None of the 1,344 with exact times, whole units, tenths, or long times in days written as years was newly refused.
  A coarse step that is no power of ten counts as visits: half years, months or a few days written as years, and days written as hours. Those now mostly need a sample of 500, or a `resolution`.
- A larger sample, or leaving out the grid, always ended in a file that was accepted. That can take three refusals: 36 files that were asked for 200 records were then asked for 500.
- Of 3,000 odd files, with empty or absurd grids, no sample, no events, or negative, tiny, huge or missing times, 282 were accepted, and none crashed or hung. Every accepted file of either search gave the same terms when it was written out and read again.
- The refusal of a small sample also advised giving the step as `resolution`, if no time is between two visits. Below, all times are on visits, and most events come before the first few. Each row has 150 seeds, and 3,000 records.
  With a sample under 500, the rows with a `resolution` count only the studies that were refused without one.

| visits | sample | `resolution` | figures given | of those wrong | the worst |
| --- | --- | --- | --- | --- | --- |
| every 30 days | 100 | none, and no refusal | 97 | 6 | 0.0090 |
| every 30 days | 100 | 30 | 101 | 6 | 0.0084 |
| every 30 days | 300 | 30 | 125 | 0 | 0.0044 |
| every 30 days | 500 | none | 146 | 0 | 0.0042 |
| each month, in days | 100 | 30.44 | 57 | 1 | 0.0055 |
| each month, in days | 300 | 30.44 | 108 | 14 | 0.0061 |
| each month, in days | 500 | 30.44 | 146 | 14 | 0.0070 |
| each month, in days | 500 | none | 146 | 0 | 0.0042 |

So even a true `resolution` does not make up for a sample of 100. With 30.44, 51 files at 100 records and 11 at 300 were refused again, for crowded intervals. No test shows these figures. Real studies and several targets were not tried.

All that follows is from before the two refusals.

The search above, on its own seeds. It found that a heap at the very start went unmarked, with 28 or more of 80 such studies wrong in 12 by 24, and none once a tenth of the events made a heap.
A hostile reading, on some 10,000 fresh studies, found the gap of 0.028 that is described above.

A third reading found no family of studies that those two changes made worse, but found the bug larger than was said: up to 0.008 off, for one figure in 2,000. It took 4,961 made-up studies,
nine in ten of them heaped in one of nine ways, with samples of 100 to 1,000, 1,300 or 3,000 records, and bins fitted as `submit` fits them. These are the figures that were given, and of those the wrong ones:

| table | after the second pass | before the two changes and W134's last | now | the worst now |
| --- | --- | --- | --- | --- |
| the default | 4,291, 331 | 3,853, 19 | 3,794, 8 | 0.026 |
| that for 12 subgroups | 3,572, 163 | 2,484, 15 | 2,186, 7 | 0.026 |
| a `grid` of up to 48 equal steps, given by hand | 1,407, 99 | 1,158, 60 | 1,103, 60 | 0.027 |

- By default, all eight had a sample of 100 or 150. In six, one time in 50 was between the visits, and the step was that of the visits, so a table took those for tied. In one, only the events were on visits.
  Those seven had the same figure after the second pass. The other was right then, and is 0.0052 off.
- A grid that is given by hand has no heaps set apart, whatever the sample's size. Leaving out the largest heap made two of its figures wrong, by up to 0.009, and two that were wrong no longer are.
- Of 754 made-up studies in whole days or exact times, two lost their C-index in the default table. Both had most events within days, and a sample of 100, and were marked as heaped.
  Of 486 draws from 27 real studies, 427 have one by default, where 428 had after the second pass, and none that was given with exact counts was wrong, in any of four tables.
- With noise, those real draws kept all 461 of their figures. Of 1,216 other made-up studies, 1,121 have one, where 1,130 had, and all nine that lost it are heaped. The counts were taken 20 times over, with slight noise, so that says nothing of the gaps.
- Of 3,000 odd samples, with no events, one time, or negative, tiny, huge or missing times, 220 were accepted, and none crashed or hung. Each of those gave the same terms when it was read again.
  Built with fused products, 345 other samples gave the same terms for a time. Those of a number could differ: [W410](W410-a-grid-that-followed-the-processor.md).
- The warning of a small table also comes if a lone time has few visits, and told its organiser to have fewer subgroups. It now says that this holds only if there are any.
