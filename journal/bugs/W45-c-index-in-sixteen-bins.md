# W45: in the table that goes with noise, a C-index can be off by 0.02

**Status:** open. In a survival challenge with noise, a strong model's C-index can be published up to 0.02 too low with at most a warning; its interval is widened for that.

## How it showed
The fix of [W42](W42-bins-miss-a-shared-value.md) stopped a model whose C-index was off by 0.005. With 16 bins that stopped good models in two tests, so the limit there was raised to 0.01 and then to 0.02.
A C-index of 0.830 is thus published as 0.816, with an interval from 0.811 to 0.844.

## Cause
Pairs of patients in one bin, or in one span of time, cannot be ordered from the table.

## Fix
None yet.

## Tests
`trial.TestACIndexInSixteenBinsIsCloseOrStopped` is expected to fail.

## Cost
None.

## What was tried and failed
The lower limits, which refuse models that a team can do nothing about. What is left to try is to leave the figure out and give only its interval, or to refuse so small a table.
