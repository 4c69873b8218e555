# C60: the test of the guides could lose a node when a thread ended

**Status:** fixed in pass 4

**Found by:** a run of `make test`.

## How it showed
At 6c5763e, on busy cores, `TestGuides` waited until its ten minutes were up for a score on which four hospitals of five had reported. It takes about 40 s. The nodes' logs were not kept.

## Cause
The test asks the kernel to kill each node when its parent dies, which means the thread that started it. It started them from any thread. Other tests run members in the same process, and a member's verifiers end the threads that they ran on.

That this can kill a node is shown. That it did so in that run is inferred: it fits one hospital that is gone for good, and the test passed over 40 times in processes of its own.

## Fix
Each node and command is started from a thread that is held until it ends, as the lab's other nodes are. A failure now shows the end of each node's log.

## Tests
`e2e.TestAReadersNodeOutlivesThreadsThatEnd` failed five times of five without the fix, and passed 20 of 20 with it. The limits and steps of `TestGuides` are unchanged.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent reading found `TestGuides` as strict as before, and no other child that this process starts from a thread which may end.
