# F460: the Go package sent a reversed survival model

**Status:** fixed

**Found by:** an independent test of models and records.

## How it showed
A model that predicts a time in place of a risk was sent by `Team.Submit` and scored, with no word. The command line stops it.

## Cause
The trial linked the sandbox, which someone else's program must not start, so the Go package had a few checks of its own instead. Where nothing could run the file, the command line skipped the check of order too.

## Fix
The sandbox is now given to the trial by its caller, and both programs go by `Machine.Run` and `Result.Verdict`. Python calls the command line.
With no sandbox, the file runs in Python's onnxruntime. Without that, its integer model is tried, and one is made for the trial alone if the model is not proved. [F461](F461-a-model-that-nothing-can-run.md) is what is left.

## Cost
A Go program now fetches the sample for every challenge that has one, and may start Python. It is refused whatever the command line refuses, so `Entry.Force` is the twin of `--force`.

## Tests
`tallyboard.TestAReversedSurvivalModelIsRefusedWithNoRuntime` was seen to fail without the fix, with proofs on and off.
