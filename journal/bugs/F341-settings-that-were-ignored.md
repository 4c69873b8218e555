# F341: a challenge's file had settings that were ignored

**Status:** fixed

**Found by:** an independent test of models and records.

## How it showed
`delta = 0` gave 10⁻⁶, and `scores_per_team = 0` the default. A target of time with `max = 365` was scored over all its follow-up.

## Cause
Zero stood for a setting that was left out, and a time's grid comes from the sample alone.

## Fix
Those zeros are refused, and so is a time's `max` in a new challenge ([F536](F536-a-max-that-only-hospitals-pass.md)).
Both releases' `up` had itself written `delta = 0`, so the refusal kept its folders from opening, as `e2e.TestUpFinishesWhatVersion1HadBegun` showed. It now takes that setting out of its own files.

## Cost
**Upgrade:** leave those settings out of a challenge's file, which gives the terms that it had.

## Tests
The new cases in `noise_test.go`, which have not been run without the fix, and F536's.
