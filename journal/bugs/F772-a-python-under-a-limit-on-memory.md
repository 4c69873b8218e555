# F772: under a limit on memory, the trial in Python hung or let a model go untried

**Status:** fixed

**Found by:** an independent test of the fix of [F755](F755-a-python-that-crashed-let-a-model-go-untried.md).

## How it showed
Under `ulimit -v`, on 32 cores, the Go package's `Submit` hung at limits from 200 to 1,000 MiB. At most limits up to 160 MiB it sent a reversed model that came with its `Risks`.

## Cause
The runtime started a thread for each core, unlike at a hospital, and hung when it could not. A library that could not be mapped into memory counted as one that is not installed.

## Fix
The runtime has one thread. The loader's "failed to map segment" counts as a want of memory.
Where OpenBLAS itself ends Python with the code 1, the model is still sent, which is [F461](F461-a-model-that-nothing-can-run.md).

## Cost
A large model's trial in Python is slower. The loader has the same words for a library on a `noexec` mount, and the model is then sent only with `Force`.

## Tests
`tallyboard.TestAModelIsNotSentUntriedBecausePythonWasKilled` was seen to fail without the fix, in its two new cases.
