# F461: a model that nothing on the team's machine can run is sent untried

**Status:** open

**Found by:** reading the fix of F460.

## How it showed
With its risks given, a reversed survival model that has no integer form is sent from a machine with neither the sandbox nor onnxruntime. The command line warns, and the Go package cannot.
So it is if Python has too little memory to start, and OpenBLAS ends it with the code 1 ([F772](F772-a-python-under-a-limit-on-memory.md)).
Only read: a want of memory within an unguarded model's run counts as a failed record, and a crash on Windows as a Python that cannot run the model.

## Cause
The check needs the model's answers on labelled records, and given risks have no labels.

## Fix
F460 tries Python and then an integer model, which covers linear models, trees and most networks. Named inputs and large images have no integer form, so only Python tries them ([F512](F512-named-inputs-went-untried.md)). To refuse the rest would break every right program that sends such a model with its risks.

## Cost
None.

## Tests
`trial.TestAReversedModelThatNothingHereCanRunIsStopped` is marked as expected to fail.
