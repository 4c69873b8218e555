# W251: times that are those of weekly or monthly visits put a C-index past its limit

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W134.

## How it showed
In an attack on [W134](W134-a-c-index-on-few-events.md), times were multiples of 7, 30 or 91 days, or months that were written in days or in years.
With default terms and 3,000 records, a C-index of 0.812 was given as 0.797. Of 758 such figures, 167 were over 0.005 off, and more records did not help.

## Cause
The resolution was taken to be a power of ten, here one day. An interval of 30 days then seemed to hold 30 times, and its events to be in an unknown order, so each pair counted as half right.
They had one time, and Harrell compares no such pair. So every model was drawn towards a half.

## Fix
If the sample has more tied events than its resolution implies, beyond chance and by 0.2% of the pairs of events, the resolution becomes the step that implies as many. It stays as it was
if that step misjudges over 5% of the comparable pairs, or if the organiser gave one. Only the public sample is read. These are made-up studies of 800 or 1,500 records, on another seed than those on which the rule was chosen:

| times | given before | of those wrong | given after | of those wrong |
| --- | --- | --- | --- | --- |
| all multiples of 1, 7, 30 or 91 days | 376 | 79 | 575 | 1 |
| calendar steps, in days | 178 | 37 | 312 | 0 |
| the same steps, in years | 204 | 51 | 330 | 0 |
| whole days | 269 | 1 | 269 | 1 |
| whole days, with one heap | 293 | 5 | 296 | 2 |
| only the events on visits | 193 | 48 | 293 | 4 |
| seven in ten on visits | 242 | 27 | 303 | 4 |

No figure that was right was lost. What is left in the last three rows is [W252](W252-only-some-times-are-of-visits.md).

## Tests
`challenge.TestTimesOfVisitsTakeNoCIndexPastItsLimit` was seen to fail without the fix. `TestEventsAloneOnVisitsGiveATimeNoLongerStep` and `TestNoGridKeepsTheStepOfTimesFromBeingFound` hold its limits.

## Cost
The same challenge's file can give another resolution than before, and it need not be a round number. Five of the 623 figures that are now given, and were left out before, are wrong.
If only the events are on visits, a Kaplan-Meier curve counts a censored record as at risk for up to all of its interval, where it was half and should be none.

## What was tried and failed
Without the limit of 5%, 15 figures that had been left out were wrong, by up to 0.02. With it, about six were. Fitting the step to the ties with censored records too was no better.

## Attempts to break the fix
A hostile reading moved the times of 17 real studies to visits every 7, 30, 91 or 182 days, and held 1,709 figures against scikit-survival: rounded up, rounded to the nearest, written in years, and with visits that grow rarer.
None was over 0.0042 off. With only some times on visits it found [W273](W273-heaps-shared-their-intervals.md). `make test-outcomes` passed.
