# F570: a Python that printed a line as it started broke the trial

**Status:** fixed

**Found by:** an independent attempt to break the fix of F512.

## How it showed
With a `sitecustomize.py` that prints, a sound model was refused, a reversed one was sent, and a trial of masks hung.

## Cause
The script's replies shared the standard output with the interpreter, and any byte was taken for one.

## Fix
The script takes that stream for itself, and greets. Whatever came before the greeting is skipped.

## Cost
None.

## Tests
`trial.TestPythonGivesNamedInputsTheSandboxsAnswersAndMasks` now has such a Python, and was seen to fail without the fix.
