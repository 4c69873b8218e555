# R26: one team that fills several bounds at once takes a member past 1 GiB

**Status:** open. A team that floods a member with connections and requests while it uploads a large model can take that member past 1 GiB of memory.

## How it showed
A hostile reading of R3's and R4's fixes ran their attacks together. One team held 1,900 connections with long headers, filled the strangers' pool,
sent models of 16 MiB while three members of twelve were paused, and uploaded files that are costly to admit. The test stopped at 1,100 MiB.

## Cause
Each bound in [bounds.md](../../docs/reference/bounds.md) holds by itself, and they add up to more than 1 GiB. One team is a stranger too, so it can fill
the visitors' connections, the pools of calls, the relays and a large admission together. These come on top, and were not run: the pages' connections, 256 MiB of
compiled models, and eight fetched models of up to 32 MiB whose submissions state no size. Hospitals in league can also fill the intake, at 512 KiB
each, and the cache of feature commitments, at about 480 MiB for a panel. No single hospital can fill either.

## Fix
None yet. How far past 1 GiB it can go was not measured.

## Tests
`e2e.TestOneTeamThatFillsEveryBoundAtOnceLeavesAMemberWithinItsMemory`, marked as expected to fail.

## Cost
None.

## What was tried and failed
R20 and R21 cut what connections can hold, which was not enough. The largest part of that is Go's parsing of HTTP/1.1 headers, which cannot be held to less than 4 KiB.
A fix would have a large admission take its room from the other pools, or run in a process of its own.
