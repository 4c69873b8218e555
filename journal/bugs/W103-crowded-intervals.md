# W103: crowded intervals could put a C-index past its limit

**Status:** fixed in pass 2

**Found by:** the work on the fix of W101.

## How it showed
With 15% to 25% of the pairs in one interval, made-up models with a C-index of 0.87 lost up to 0.038, those of 0.79 up to 0.013, and those of 0.70 up to 0.002.
Of 34 real models in 8 intervals from the longest time alone, three lost 0.005 to 0.007. A gap of 0.008 passed 15 of 20 samples of 400.
A further search found that 223 of 286 made-up models missed the limit in fewer than 8 intervals. So did three on a real study of 412 newborns, whose sample had missed the late events.

## Cause
Extrapolation makes up for too little in an interval that holds a long tail of early events, and for nothing in the last or in fewer than 8. A small sample cannot tell the gap from chance.

## Fix
A time to an event needs a sample with 20 events, or a grid. The program no longer guesses from `max`.

Whatever the grid, `metrics.lostInTable` estimates the loss from the table, and over 0.005 the figure is left out. What tells the tables apart is the share of the pairs of events in the fullest interval,
times the model's skill. The factors were chosen on 2,000 made-up tables, with falling and rising hazards, four kinds of censoring, and fitted, guessed and few intervals. On two fresh sets of as many, 1,353 and 1,315 figures
were given, and none missed the limit. One real model still lost 0.0052, and the factor was raised by a tenth for it. A model that is left out [keeps its place](W131-too-fine-and-listed-last.md).

## Tests
`trial.TestASmallSampleLetsNoWrongCIndexOfAStrongModelThrough` lost its mark. It, `metrics.TestACIndexInIntervalsThatDoNotFitIsCloseOrLeftOut`, `TestACIndexThatRestsOnTheLastIntervalIsCloseOrLeftOut`
and `challenge.TestTargetsThatCannotWorkAreRefusedInPlainWords` were seen to fail without the fix.

Tests that changed: the last expects the new refusal, and one of its cases has a grid in place of `max`. `e2e.TestEveryKindOfTargetIsScoredWithProofsAndNoise` now gives the very grid that its `max` used to make.

## Cost
An organiser with no labelled sample must give a grid. In intervals that are guessed badly, about a third of the figures that are left out would have been close. In fitted ones, hardly any model under 0.95 loses its figure.

## What was tried and failed
No share of all the pairs in unknown order parts the tables that miss from those that do not. Splitting each interval by the bins' own hazards missed a quarter of the gaps, and left out sound figures of real studies.

## Attempts to break the fix
78 models on 39 real studies were run against scikit-survival, in tables from 8 by 24 to 48 by 40. One figure that would be given missed its limit, by 0.0004 in 12 by 16, which is [W134](W134-a-c-index-on-few-events.md).
The tests that changed were read against their earlier text, and are as strict.
