# O7700: a sandbox that is stopped as it starts hangs its node

**Status:** open.

**Found by:** the outside check's *bundles*, on dc0105a1 with the seed 4101, on overloaded cores.

## How it showed
The scenario sends SIGSTOP to a worker's children, and never continues them. The worker then had not ended 60 s after SIGTERM, which breaks promise 313. It was killed, and its next start failed with "another process is using hospital-data", which breaks 22.
Its stacks showed `startForker` waiting for the goroutine that calls `os.StartProcess`, and `Pool.Release` waiting for the pool's lock. All 106 scores were right, and none was lost.

## Cause
Go starts a process with `vfork`, so the starting thread waits in the kernel until the child has called `exec`. A child that is stopped before that never does. The parent does not know its number yet, and no timeout or context can end the wait.
The child still has the parent's descriptors, and so keeps the folder's lock after the parent has ended.

It takes a SIGSTOP that is never undone, to that child alone, in the moment between its fork and its exec. Killing or continuing the child cures it. Provers and other children are started in the same way, and were not tried.

## Tests
`sandbox.TestAForkerThatIsStoppedAsItStartsDoesNotOutlastItsContext` stops children until it catches one so, and is expected to fail. It did in three runs of three.
