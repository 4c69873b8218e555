# F572: with no runtime, a proved line that leaves 0 to 1 a little was refused

**Status:** fixed

**Found by:** an independent test of the fix of [F511](F511-a-raw-logit-with-no-runtime.md).

## How it showed
With no Python, the Go package refused a linear probability model, 11% of whose outputs were under 0. The command line and version 2 scored it at 0.879, its exact AUROC.

## Cause
Where inference is proved, the integer model had a check of its own, `CheckRisksOn`, which counted the outputs outside 0 to 1, and not the order that they lose.

## Fix
That check is gone. The integer model gets the check for a lost order, whether it is proved or not.

## Cost
None known.

## Tests
`trial.TestARawLogitIsStoppedWithNoRuntimeWhateverItsRisks` now also has a proved challenge, where it was seen to fail without the fix.
