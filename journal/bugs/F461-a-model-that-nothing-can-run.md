# F461: a model that nothing on the team's machine can run is sent untried

**Status:** fixed

**Found by:** reading the fix of F460.

## How it showed
With its risks given, a reversed survival model that has no integer form is sent from a machine with neither the sandbox nor onnxruntime. The command line warns, and the Go package cannot.
So it is if Python has too little memory to start, and OpenBLAS ends it with the code 1 ([F772](F772-a-python-under-a-limit-on-memory.md)).
Only read: a want of memory within an unguarded model's run counts as a failed record, and a crash on Windows as a Python that cannot run the model.

## Cause
The check needs the model's answers on labelled records, and given risks have no labels.

## Fix
A model that nothing has run is not sent without force. A proved one is tried as its integer model, which is what is scored. No other is converted for a trial. Any end of Python after it has begun the script stops the model, whatever its exit status.

## Cost
A program that sends an unproved model with its risks must install `onnxruntime`, or set `Force`.

## Tests
`trial.TestWithNoRuntimeOnlyAModelThatIsProvedIsTriedAndSent`, `TestWithNoRuntimeAReversedModelIsRefusedAndSoIsOneThatIsNotProved`, `TestATrialThatPythonBeganAndBrokeOffStopsAModel`.
