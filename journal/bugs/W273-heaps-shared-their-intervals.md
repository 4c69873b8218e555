# W273: if only the events were on visits, one C-index in six on real studies was past its limit

**Status:** fixed in pass 2

**Found by:** an independent attempt to break the fix of W251.

## How it showed
In an attack on [W251](W251-times-of-visits.md), the times of 17 real studies were moved to visits every 7 to 182 days, and held against scikit-survival. With only the events on visits, 52 of 294 figures were over 0.005 off,
by up to 0.014. With seven times in ten on visits, it was up to 0.018. That is far more than [W252](W252-only-some-times-are-of-visits.md) said.

## Cause
A visit ended an interval that also held the days before it. The table could not show which of its records were tied, nor that those who left did so before the visit.

## Fix
If the best step misjudges over 0.5% of the sample's comparable pairs, each time at which events are heaped gets an interval to itself, one step long, and the others are made fewer to leave room.
That grid is taken only if it fits and misjudges less. A grid or a resolution that the organiser gave is kept. No format changes.

| only some times on visits, made up and real | given | of those wrong | the worst |
| --- | --- | --- | --- |
| before | 1,869 | 98 | 0.018 |
| after | 1,997 | 30 | 0.011 |

Of those 30, 17 are in tables of 8 intervals, and 6 in tables of 12. They stay with W252.

## Tests
`challenge.TestTimesOfWhichOnlySomeAreOfVisitsTakeNoCIndexPastItsLimit` failed before, and lost its mark with no other change. `TestEventsAloneOnVisitsGetIntervalsOfTheirOwn` holds the grid.

## Cost
Of 1,771 such figures that were right, 29 are now left out and 6 are wrong. Of those that were left out, 156 are now right and 4 wrong. None of the 2,349 right ones with whole days, or with every time on a visit, was lost.
The same file can give another grid than before, and a Kaplan-Meier curve then has a point just before each such visit.

## What was tried and failed
See W252.

## Attempts to break the fix
The made-up studies above are on another seed than those on which the rule was chosen, and the real ones are the same. All have exact counts.

A hostile reading found nothing. It held the old grid against the new on made-up studies where they differ:

| | studies | given, before and after | over 0.005 off | in their intervals |
| --- | --- | --- | --- | --- |
| exact, in tables for subgroups, on 1,800 or 3,000 records | 277 | 242, 268 | 14, 1 | 242, 268 |
| with noise, on 12,000 | 168 | 138, 163 | 76, 79, noise included | 137, 162 |

Of 4,587 odd samples (times of 0 or below, huge offsets, tiny and huge units, few visits), 1,268 got another grid. None panicked, passed its number of steps, or became invalid.
By reading, an amendment cannot change a grid, and a challenge that is written out keeps its grid and its step.
