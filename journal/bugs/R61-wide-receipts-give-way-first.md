# R61: a flood beside a busy large room could keep every wide receipt away

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of R26.

## How it showed
An attempt to break [R26](R26-bounds-do-not-add-up.md)'s fix found it by reading. While the large room is in use, the pools have 144 MiB at most. A receipt of 30 MiB or more was charged 60,
so with two other pools flooded it was refused, or was the first to be evicted. One team can keep the room in use with models that are refused. No such attack was run against a member's process.

## Cause
A wide receipt waits in a scratch file, but was charged as memory, to keep such files few.

## Fix
Those files have a pool of their own, of 768 MiB, which is shared by class and then as usual. The web pages still charge them as memory.

## Tests
`api.TestAWideReceiptNeedsNoMemoryForItsScratchFile` was seen to fail without the fix.

## Cost
A member's disk can hold up to 768 MiB of such files.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only: the claim on the disk is released with its call, and the widest receipt fits in the pool several times.

Then over loopback, against a member's API inside a test's process, with a member's budget. The large room was kept busy, and 800 calls from eight addresses asked for a receipt of 32 MiB for 50 s, and never read it.
Another stranger and a team each got it three times, in under 2 s. The scratch files came to 610 MiB at most, so their pool never filled. The process, with the test's own ledger, reached 849 MiB.
