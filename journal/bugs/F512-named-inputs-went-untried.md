# F512: the Go package never tried a model on named inputs

**Status:** fixed

**Found by:** an independent test of the fix of F460.

## How it showed
A reversed model on named inputs was sent with its own `Risks`, and published with an AUROC of 0.044 for 0.956, though Python had `onnxruntime`. The README said that installing it was the cure.

## Cause
Python was given only rows and images, and gave back no masks, so the Go package did not fetch such a sample. The command line on macOS and Windows had the same gap.

## Fix
Python takes one call at a time, with every input padded as in the sandbox, and returns masks too. An organiser's encoder still runs only in the sandbox. With no such Python, [F461](F461-a-model-that-nothing-can-run.md) is left.

## Cost
A Go program now fetches a sample of named inputs too, and decodes it in its own process.

## Tests
`tallyboard.TestAReversedModelOnNamedInputsIsRefusedByPythonsRuntime` and `trial.TestPythonGivesNamedInputsTheSandboxsAnswersAndMasks` were seen to fail without the fix.
