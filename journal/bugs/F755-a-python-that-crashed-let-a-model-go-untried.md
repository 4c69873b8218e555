# F755: a model was sent untried if Python crashed behind a shell, or ran out of memory

**Status:** fixed

**Found by:** an independent test of the fix of [F650](F650-a-killed-python-let-a-model-go-untried.md).

## How it showed
The Go package sent a reversed model that came with its `Risks`, if the Python that was to try it ended by a `MemoryError`, or by a signal such as SIGSEGV behind a shell script.

## Cause
Only a shell's codes for SIGKILL and SIGTERM counted as a death, and any exception counted as a Python that cannot run the model.

## Fix
A shell's code for any signal counts. The script ends with such a code on a `MemoryError`, or the runtime's words for one.

## Cost
As F650's. A Python that fails in any other way is still taken for one that cannot run the model ([F461](F461-a-model-that-nothing-can-run.md)).

## Tests
`tallyboard.TestAModelIsNotSentUntriedBecausePythonWasKilled` was seen to fail without the fix, in its four new cases of a death.
