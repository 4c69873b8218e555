# F650: a model was sent untried if Python was killed during its trial

**Status:** fixed

**Found by:** reading the fix of F512, as a lead of an independent test.

## How it showed
The Go package sent a reversed model that came with its `Risks`, with no word, if the Python that was to try it was killed.
In a challenge with no bins, such as one of masks, the command line did the same if its sandbox was killed.

## Cause
Any failure of Python was taken for a machine without `onnxruntime` ([F461](F461-a-model-that-nothing-can-run.md)). And a model that needs no bins was let through before the trial's error was looked at.

## Fix
A Python that ends by a signal is told from one that ends by itself, and then nothing is sent without `--force`. A model that needs no bins is stopped by any trial that broke off.

## Cost
**Upgrade:** a machine on which such a trial is always killed needs `--force`. On Windows a killed process looks like one that failed.
With `--risks` or `--bins`, a killed sandbox still only warns, as in version 2.

## Tests
`tallyboard.TestAModelIsNotSentUntriedBecausePythonWasKilled` and `trial.TestATrialThatBrokeOffStopsAModelThatNeedsNoBins` were seen to fail without the fix.
