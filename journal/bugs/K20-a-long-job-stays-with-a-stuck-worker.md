# K20: a long job stays with a worker that only answers

**Status:** open. A long or large job is not taken back from a worker that answers and gets nothing done, so its hospital is left out after the `stall`. Restart or remove that worker.

**Found by:** a review of the known limits.

## How it shows
In simulated time, the node still waits for such a job after a day. Promise 441 says seconds. A node whose own process hangs is silent, and costs what any absent hospital does.

## Cause
An ordinary job shows a step each second. A long one shows none, and may rightly wait for hours in its tier.

## What was weighed
Not built: a limit by the clock would take back sound runs and begin them again. The worker would have to report the processor time of each of its children.

By reading, a worker already gives a job back if its sandbox or its prover stops using the processor. What is left is a hang in the worker's own code, and a worker that is only far too slow.
The clock of a run's slot could show steps to the node, since it stands still while the run yields. But admission, compiling and the check of the records are in no slot, and can rightly take minutes, so sound jobs would be taken back. That was not built either.

## Tests
`fleet.TestALongJobIsTakenBackFromAWorkerThatOnlyAnswers` is marked.
