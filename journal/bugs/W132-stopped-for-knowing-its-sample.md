# W132: a survival model that knew its sample by heart was stopped

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W80.

## How it showed
A default XGBoost was fitted on the sample of SUPPORT. Its C-index there was 0.966, and the trial said that the table could not show it. On other records it was 0.845, and within 0.002.

## Cause
The trial stopped any model whose C-index would be left out on the sample. Past 0.95, the estimate of what the bins lose also fell short.

## Fix
A model that is only finer than the table on the sample is warned, and sent. Past 0.95, a C-index is left out if over 0.005 of it rests on pairs in one bin.

## Tests
`trial.TestAModelThatKnowsItsSampleByHeartIsToldAndNotStopped` was seen to fail without the fix.

## Cost
A model that is truly so fine uses quota for a score that has no C-index, though it has [its place](W131-too-fine-and-listed-last.md).

## What was tried and failed
Nothing.

## Attempts to break the fix
The warning was only of the MAE, whatever the challenge ranks by: [W172](W172-no-word-of-the-ranking-figure.md).
