# W45: in the table that goes with noise, a C-index can be off by 0.02

**Status:** fixed in pass 1

**Found by:** not recorded.

## How it showed
The fix of [W42](W42-bins-miss-a-shared-value.md) stopped a model whose C-index was off by 0.005. With 16 bins that stopped good models in two tests, so the limit there was raised to 0.01 and then to 0.02.
A C-index of 0.830 was thus published as 0.816, with an interval from 0.811 to 0.844.

## Cause
Pairs of patients in one bin, or in one span of time, cannot be ordered from the table. Most of the loss comes from the spans of time.
Once that is made up for, most of the rest comes from the bins: 0.006 of 0.009, at 0.88.

## Fix
- With 8 intervals or more, the C-index is extrapolated from the table and from the same with its intervals joined in pairs. The weight is 0.45, less for intervals that hold few times.
- With noise, a table has 24 bins by default, and no longer 16.
- `metrics.lostWithinBins` estimates from the table what the bins still lose. Over 0.005, the figure is left out. Bins whose records share one risk are now marked as tied, and do not count.
- The limit that stops a model is 0.005 again, for 16 bins too.

On 160 made-up populations with a C-index from 0.69 to 0.997, in tables of 8 by 16, 8 by 24 and 12 by 24, the worst gap of a figure that was given was 0.005. The two factors were chosen on those populations.

## Tests
`metrics.TestAVeryStrongModelsCIndexIsCloseOrLeftOut` and `trial.TestACIndexInSixteenBinsIsCloseOrStopped` lost their marks. The first, and `metrics.TestACIndexInADefaultTableIsCloseOrLeftOut`,
were seen to fail with a weight of a third and nothing left out. `metrics.TestACIndexIsGivenForGradesAndInCoarseBins` was seen to fail without the tied bins.
`metrics.TestAGoodModelsCIndexIsCloseInEightIntervals` was seen to fail without the extrapolation, and `TestTheIntervalOfACIndexAllowsForItsExtrapolation` tries models that it flatters.

## Cost
With nobody censored, a model has no C-index and no rank from about 0.91 in the default tables, and from 0.84 if an organiser chooses 16 bins. With many censored, that is from 0.95 or more.
None of 34 real models came within half of the limit. Their worst gap is 0.0031 at the default size, and 0.0043 with noise.
With noise, a report has half as many counts again, and the noise in a C-index is 15% to 22% larger.
Intervals reach lower by what was extrapolated, and the bound on what misreported records could move is up to nine tenths wider.

## What was tried and failed
Lower limits alone refused good models. A weight of a third, as theory has it, left 0.009 at 0.88. Extrapolating over the bins as well left 0.007, and a team, which chooses its bins, could gain by it.
With 6 intervals and 24 bins, or 12 and 12, the gap at 0.88 was 0.009 and 0.011. An estimate that left out the pairs within one interval missed gaps of 0.009 in 8 intervals.
Weighing all intervals alike flattered a model by 0.008 where many events fell on the first day.

## Attempts to break the fix
Of 150 sets of a team's own bins on each of 20 populations, none put a C-index over 0.0013 above the exact one. A team whose model is too fine for the table does get a figure, and so a rank, by marking
its bins as tied; it was 0.006 to 0.008 too low ([W131](W131-too-fine-and-listed-last.md)). Intervals that do not fit the events broke the limit: [W101](W101-events-in-one-interval.md) and [W103](W103-crowded-intervals.md).
The outside check still brought 16 bins of its own for a time with noise, so *several-targets* had 13 submissions refused. It now brings the 24 that the challenge has, and holds with the same seed.
