# W134: on few events, chance can take a C-index past its limit

**Status:** fixed. The C-index is exactly Harrell's for the step model, with times on the challenge's grid.

**Found by:** not recorded.

## How it was closed
By [figures that are true by construction](../2027-01-08-figures-of-the-step-model.md), which changed the promise. `challenge.TestHoweverTimesAreHeapedTheCIndexIsHarrellsOnTheGrid` holds it.
Scores of version 1 keep their figures. The fixes and tests below are those of version 1, and left this: By chance, about one C-index in 9,000 is from 0.005 to 0.0065 too low, and one in 2,000 for a good model on only 400 records.

In version 3, the interval also covers the C-index on exact times, if the model orders the pairs within one interval no worse than chance. In 8 intervals, three in ten of version 2's missed that, as `score.TestEveryIntervalThatIsShownCovers` shows with `-figures 2`.

## How it showed
In 12 intervals and 24 bins, a C-index missed its limit in 25% to 45% of made-up test sets of 100 records, in 9% to 23% of those of 200, and in up to 10% of those of 400.

## Cause
The order within an interval or a bin is unknown, and counts as half right. On few records it does not average out.

## Fix
In part. A C-index is left out if chance could pass the limit. The estimate of that chance was a third too small, so its three standard deviations let 1% to 5% through.
With exact counts the default table is now 48 intervals by 24 bins, or 24 by 24 with four to seven subgroups, and in those the rule asks for twice as much.
Of 3,885 made-up figures that pass it in those tables, on 70 to 750 records, one missed the limit. Smaller tables, and those with noise, kept the old rule.

The variance now follows from each cell of the table, and allows for the extrapolation. The true spread is 1.0 to 1.2 times that estimate, where it was 1.3 to 1.9 times the old one.
Four standard deviations are added in squares to most of what the table loses on average. That is 3.5 in over 32 intervals, and 2.8 in 16 or fewer with 24 bins or more.
These are the figures of 3,360 made-up test sets of 300 to 6,000 records in each table, on another seed than the two on which the rule's form was chosen:

| intervals by bins | given before | of those wrong | given after | of those wrong |
| --- | --- | --- | --- | --- |
| 8 by 16 | 2,346 | 10 | 1,416 | 1 |
| 12 by 16 | 2,850 | 16 | 1,834 | 1 |
| 12 by 24 | 2,964 | 2 | 2,857 | 2 |
| 24 by 24 | 2,637 | 0 | 2,912 | 0 |
| 48 by 24 | 3,027 | 0 | 3,167 | 0 |

The worst gap is 0.0059.

In the third pass, half of the misses proved to be in 16 bins, where chance came on top of what the bins lose. With exact counts, 3.25 deviations are now added to the loss in full in under 24 bins,
and the 2.8 deviations are left only to tables with noise, for which no limit is promised. On made-up and real studies in whole days or exact times, 16 of 17,929 figures were wrong before, all in 12 intervals or fewer.
With three deviations, on other seeds, one of about 7,900 was, with a gap of 0.00506. The last quarter was added for that one, and was measured only later, as below. That is as in the default table: a chance beyond three or four deviations remains, which only the worst case could rule out.

A hostile reading then found a corner in 12 by 24 where 52 of 700 studies were wrong: a rising hazard, a C-index of 0.87 and 1,300 records. So in 9 to 16 intervals, chance is also added in full
for a model above 0.8, if it is over half of the limit. None of 700 such studies on fresh seeds was then wrong.

In pass 4, that rule was extended to every table of over 8 intervals. Of 6,862 figures of strong models on 400 to 1,300 records, with times that were not heaped, 8 were wrong before, by up to 0.0065, and one of 6,439 after, by 0.0001 past the limit.
Those are the seeds on which it was chosen. A time's sample now needs 200 records too ([W252](W252-only-some-times-are-of-visits.md)). Neither ends the bug: on fresh seeds, one of 2,133 figures of a model near 0.8 on 400 records was 0.0051 too low.

## Tests
`challenge.TestAStrongModelInFewIntervalsTakesNoCIndexPastItsLimit` was seen to fail without that. `challenge.TestChanceTakesNoCIndexOfAStrongModelPastItsLimitOnAnySeed` failed until pass 4, and has lost its mark.
`challenge.TestChanceTakesNoCIndexOfAFewHundredRecordsPastItsLimitOnAnySeed` is expected to fail.
`metrics.TestACIndexOnFewEventsIsCloseOrLeftOut` was seen to fail without the rule. `TestChanceNeverTakesACIndexPastItsLimit` failed until the rule was doubled, and lost its mark.
`TestTheDefaultTableHoldsACIndexOfAFewHundredRecordsToItsLimit` holds that figures are still given. `TestChanceNeverTakesACIndexInASmallTablePastItsLimit` was seen to fail without the last rule, and has lost its mark. It is otherwise as it was.
`TestChanceNeverTakesACIndexInFewIntervalsAndManyBinsPastItsLimit` failed until the third pass, and has lost its mark.

Three tests asked for figures that the last rule leaves out, and changed in the third pass. Each still holds the table's own figure to 0.005 on the same records, whether it is given or not.
`TestChanceNeverTakesACIndexInASmallTablePastItsLimit` asks for a figure on 3,000 records, and not on 1,500. `trial.TestASteeplyRisingHazardAmongShortStaysHasACIndex` asks for it in the default table for exact counts, and not in that for noise.
`trial.TestACIndexInSixteenBinsIsCloseOrStopped` no longer takes it for granted that there is one.

Tests that changed: `metrics.TestChosenTablesLoseLittle` and `make test-outcomes` take the default table, with the same limits. They also hold the tables of 24 and 12 intervals to those, as they did before.
`challenge.TestIntervalsThatASampleShowsToGiveNoCIndexAreRefused` names the same sizes in a new way.

## Cost
With exact counts, a time has 2,352 counts by default, where it had 1,200. A C-index needs about 200 events, and about 300 in 24 by 24, so a small subgroup has none.
Of 78 models on real studies, 56 have one by default, where 68 had, and 44 in 24 by 24.
The last rule asks from 400 to about 1,500 events of the tables with 16 bins, the most where few are censored. Of the 34 models of `make test-outcomes`, about a third lose their C-index in 12 by 16,
and one of those was off by 0.0052. All 34 keep it in the default table. A score without it has no rank, but keeps its place.

With three deviations, the third pass gives a figure to 35% of its studies in 12 by 16, where 52% had one, and to 61% in 12 by 24, where 88% had. But challenges with 8 to 11 subgroups now have 16 by 24, where 75% have one, and those with up to 15 have 12 by 24.

## What was tried and failed
The doubled rule in small tables too took the figure from a study of 58,000 short stays, and from an ordinary model on 6,000 records in 8 intervals, both well within the limit. With 40 bins, four more of the 78 had a figure, but bins that teams have written for the default 24 would be refused.
Four of the new deviations in every small table, with all of the average loss, left 1 wrong of 5,260, by under 0.0001. But `trial.TestASteeplyRisingHazardAmongShortStaysHasACIndex` asks for a figure
whose deviation is 0.0017, and `TestACIndexInSixteenBinsIsCloseOrStopped` for one whose loss is put at 0.0049. The rule is the strictest that gives both. Four and a half took the figure from two real studies in the default table.
Adding chance in full in every table would leave 3 of the 6 misses below, and cost 2% of the figures by default and 13% in 12 by 24. For every model above 0.8 in up to 16 intervals,
it took seven figures that `TestACIndexInADefaultTableIsCloseOrLeftOut` asks for. Neither was kept.
**No fix that ends it is left to try.** Only the worst case could rule out every miss, and that is over the limit for any table. Stricter rules, as above, only make a miss rarer.

## Attempts to break the fix
By running: `TestChanceNeverTakesACIndexPastItsLimit` fails with the old rule, but with the new one none of its 300 test sets had a figure. It now also has 100 of 500 records, of which at least 30 must have one.
Nine challenges with the default table of a time or a number, with and without noise and subgroups, were admitted and scored with proofs. With noise, 2,500 records were too few for a number to have its errors.

A second reading found the changed `TestChanceNeverTakesACIndexPastItsLimit` as strict. Its 300 test sets, their seed and their limit are the same, and the new ones are drawn after them.
With the rule halved again it failed, on 5 of those 300. None of the new 100 was wrong then, so they only hold that figures are given.

A second reading of the last rule found `TestChanceNeverTakesACIndexInASmallTablePastItsLimit` as strict: only its mark was gone, and with the old rule it failed on 2 of 100. But with the new one none of its test sets had a figure.
It now also has 40 of 1,500 records, drawn after those, each of which must have one that is right.
By running: in about 1,000 made-up studies, with tied risks, three kinds of censoring and three tables, the rule gave 695 figures where the old one gave 617. The 30 largest studies that lost theirs were all in 12 by 16.
Nearly all that were wrong, under either rule, had times that were those of visits: [W251](W251-times-of-visits.md).
With noise, 537 of 567 studies of 3,000 or 20,000 records have a figure, where 536 had.

The third pass's rule was measured on fresh seeds, in six tables, with skills up to a C-index of 0.89, three shapes of hazard, samples of 150 to 1,000, and 400 to 6,000 records. With bins fitted to the sample alone, 12 of 15,851 figures were wrong,
which is the rate that the bug had, and 1 of 9,163 on real studies. With the records that `submit` adds, 6 of 55,220 were, by up to 0.0063. Those were all too low, of models above 0.8, and half were in the default table. None was in 16 bins. So the bug was opened again.

A third reading found nothing wrong with the rule for strong models, which can only leave figures out, and only with exact counts. No C-index was wrong in the default tables for 754 made-up studies in whole days or exact times,
or for 486 draws from real ones. That is too few to test the rate above. With a `grid` of equal steps that was given by hand, one of 47 was 0.0062 too low, as it was after the second pass.
That model's C-index was 0.69, and the grid ended before many of its events. The cause was not looked into. [W252](W252-only-some-times-are-of-visits.md) has the rest of that search.
