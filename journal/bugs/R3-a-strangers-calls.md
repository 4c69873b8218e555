# R3: a stranger took a member to 3 GiB with 5 MiB from one address

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
400 connections each started a thousand calls, and the member passed 3 GiB. Bodies that no handler read took it to 679 MiB. Two more ways
came to light with the fix: pings whose answers are never read took it to 1,617 MiB, and 8,000 idle connections to 943 MiB.

## Cause
HTTP/2 starts a goroutine for a call, and queues the answer to a ping, before any handler can charge for it. A call that was refused was
counted nowhere while it waited to be told so.

## Fix
- Frames have a rate of their own, for each party and for all strangers together: 10,000 calls or pings a second (`link/frames.go`).
- Each class may have 512 calls that were refused or evicted and have not ended. Any further one loses its connection, which is then read no more.
- A request's unread body is dropped when its answer begins.
- A listener keeps 5,120 connections, where it kept 8,192.
- The web pages, which had the same flaw with a certificate, speak only HTTP/1.1.

The four attacks now reach 230, 374, 364 and 656 MiB.

## Tests
`e2e.TestCallsThatAreTurnedAwayTakeNoMoreThanTheStrangersShare` and `e2e.TestAStrangersUnreadPingsCannotExhaustAMembersMemory` failed without
the fix. `e2e.TestBodiesThatAreNeverReadTakeNoMoreThanTheStrangersShare` and `e2e.TestAStrangersIdleConnectionsCannotExhaustAMembersMemory`
were under 1 GiB already. `web.TestASiteWithACertificate` gained a check that HTTP/2 is not offered; no flood of the pages was run.

## Cost
During a flood, other strangers wait up to half a second for each call, and may lose a connection where they were told to try again. The
API is served by `golang.org/x/net/http2` in place of the copy of it in Go's library, which has no hook for this. Speed was not measured apart.

## What was tried and failed
Hanging up alone left 3 GiB, since all the calls had their goroutines before any handler ran. The rate of frames alone left 1.1 GiB, since
calls on a closed connection lasted until the last of its buffered frames had been read.

## Attempts to break the fix
A hostile reading found that a connection could hold far more than 100 kB (R20), that a flood closed hospitals' connections (R21), that one party could
take its group's whole rate of frames (R22), and that connections to the pages failed (R27). Those are fixed, and the numbers of connections above have changed.
The sum of the bounds was R26. The four tests lost only their marks.
