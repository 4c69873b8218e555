# W45: in the table that goes with noise, a C-index can be off by 0.02

**Status:** open. In a survival challenge with noise and little censoring, a C-index above about 0.83 can be published too low, by 0.009 at 0.88 and 0.013 at 0.93, unless a sample with true labels stops the model first; its interval is widened for that.

## How it showed
The fix of [W42](W42-bins-miss-a-shared-value.md) stopped a model whose C-index was off by 0.005. With 16 bins that stopped good models in two tests, so the limit there was raised to 0.01 and then to 0.02.
A C-index of 0.830 was thus published as 0.816, with an interval from 0.811 to 0.844.

## Cause
Pairs of patients in one bin, or in one span of time, cannot be ordered from the table. Most of the loss comes from the spans of time.

## Fix
In part. With 8 intervals or more, the C-index is extrapolated from the table and from the same with its intervals joined in pairs. That takes away about two thirds of the gap:
with nobody censored, from 0.007 to 0.002 at 0.73, from 0.014 to 0.005 at 0.83, and from 0.020 to 0.009 at 0.88. The limit that stops a model is 0.005 again, for 16 bins too.

## Tests
`trial.TestACIndexInSixteenBinsIsCloseOrStopped` lost its mark. `metrics.TestAGoodModelsCIndexIsCloseInEightIntervals` was seen to fail without the extrapolation.
`metrics.TestTheIntervalOfACIndexAllowsForItsExtrapolation` tries models that it flatters. `metrics.TestAVeryStrongModelsCIndexIsCloseOrLeftOut` is expected to fail.

## Cost
Intervals reach lower by what was extrapolated, and the bound on what misreported records could move is up to two thirds wider. A very strong model may be stopped, and need `--force`.
Over 34 real models the worst gap went from 0.0032 to 0.0030 at the default size, and from 0.0053 to 0.0048 at the smaller.

## What was tried and failed
Lower limits alone refused good models. Extrapolating over the bins as well still left 0.007 at 0.88, and a team, which chooses its bins, could gain by it.
With 6 intervals and 24 bins, or 12 and 12, the gap at 0.88 was 0.009 and 0.011. What is left to try is to leave the figure out where the extrapolation is large, which would take the rank from the best models.
