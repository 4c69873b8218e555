# W101: a C-index was given although most events shared an interval

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of W80.

## How it showed
An organiser gave `max = 900` and no sample, and the typical event came within days. A C-index of 0.692 was published as 0.642, with a wide interval.
Of 16 samples of 400 records, 12 let that model through, and 1 had before [W80](W80-stopped-by-chance.md). In 8 intervals, a gap of 0.02 passed all 16 under either rule.

## Cause
[W45](W45-c-index-in-sixteen-bins.md) judges on the published table only what the bins lose. What the intervals lose was left to the trial, whose test of chance is weak just when they lose much.

## Fix
With 8 intervals and 16 bins or more, the C-index is left out if over a quarter of the pairs share an interval in unknown order. That depends on the records alone, so it is the same for every team.
The trial's wider allowance for chance now holds only up to a share of 0.175. Intervals that were chosen on a sample had at most 0.143, on 17 real studies, and those chosen from the longest time alone 0.204.
What is left is [W103](W103-crowded-intervals.md).

## Tests
`trial.TestNoCIndexIsGivenIfMostEventsShareAnInterval` and `TestIntervalsThatDoNotFitEarnAModelNoAllowanceForChance` were seen to fail.

## Cost
Such a challenge ranks nobody by the C-index, and a sample with labels stops every model, even a weak one whose figure would have been close.

## What was tried and failed
Nothing.

## Attempts to break the fix
It was run on made-up studies with falling, constant and rising hazards, and three kinds of censoring. With a sample, those with a falling or constant hazard kept their C-index, within 0.0012.
A rising one among short stays lost it: [W120](W120-short-stays-and-late-events.md). With such stays and no sample, 136 of 144 studies had none, which is the cost above; about half of those would have missed the limit.
A second run, on 900 studies in guessed intervals, found 113 of 463 figures that were given to be wrong. In under 8 intervals, where this rule does not apply, 223 of 286 were. See [W103](W103-crowded-intervals.md).
