# R26: one team that fills several bounds at once takes a member past 1 GiB

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fixes of R3 and R4.

## How it showed
A hostile reading of R3's and R4's fixes ran their attacks together. One team held 1,900 connections with long headers, filled the strangers' pool,
sent models of 16 MiB while three members of twelve were paused, and uploaded files that are costly to admit. The test stopped at 1,100 MiB.

## Cause
Each bound in [bounds.md](../../docs/reference/bounds.md) held by itself, and they added up to about 3 GiB. One team is a stranger too, so it could fill
the visitors' connections, the pools of calls, the relays and a large admission together. These came on top: the pages' connections, compiled models, decoded feature
commitments, fetched models whose submissions state no size, several ordinary admissions at eight times their files, the checks of a large circuit, and the widest receipts.

## Fix
- All those pools and caches share one budget of 704 MiB (`fair.Budget`). When it is full, the pool that holds most gives way. A visitor's connection is charged for
  the most that it can hold. What an honest hospital or member needs for its calls stays outside, so no flood evicts it.
- Work that cannot be evicted takes its memory from that budget first. Large admissions, the checks of a large circuit and the proof of a very wide receipt share a
  room of 560 MiB, and ordinary admissions one of 64 MiB. A wide receipt then waits in a scratch file.
- The collector keeps the heap to 832 MiB while it can.

By the page's arithmetic one party can now take a member to 1,014 MiB at most. The attack reached 892 and 894 MiB, garbage included. The parts that come on top
go through the same budget, and were not added to the attack. Many hospitals in league can still fill the intake, at 512 KiB each, as the threat model says.

## Tests
`e2e.TestOneTeamThatFillsEveryBoundAtOnceLeavesAMemberWithinItsMemory` failed without the fix, at 1,126 MiB. It lost only its mark.
The tests in `fair/budget_test.go` and `heap.TestTheCeilingNeverLeavesTooLittleForGarbage` are of the new parts.

## Cost
- While a large model is admitted or its proofs are checked, all the pools together have 80 to 144 MiB. Callers are told to try again sooner, and compiled models
  and feature commitments may have to be made again.
- Large admissions and the checks of large circuits now wait for each other. So does a model that would parse to over about 30 MiB, such as a forest of 6 MiB.
- At most three ordinary admissions with a circuit run at once.
- A member with 500 MiB to 1 GiB of live data collects more often.

None of this was timed. The burst of 400 submissions from 300 teams, cut to 4 members and 8 small hospitals, was all scored, with members at 483 MiB. At its full size on
three cores, only 16 were refused, as in the smaller run, and 116 of 384 had scores when it was stopped after twelve minutes, with members at about 540 MiB. No panel of 988 was run.
`e2e.TestLargeCircuitsTakeNoMoreThanTheirShare` took a member to 848 MiB, where it took 767. On three cores it misses its limit on the wait, by as much with the fix as without.

## What was tried and failed
R20 and R21 cut what connections can hold, which was not enough. Smaller fixed pools cannot do either: beside a large admission they would have to be too small for
a rush. Admitting in a process of its own would only have moved the memory.

## Attempts to break the fix
A hostile reading followed each lock, room and eviction. It found a deadlock ([R40](R40-an-eviction-locks-the-budget.md)), wide proofs outside the budget ([R41](R41-receipts-with-many-anchors.md)),
and a way to keep the large room ([R42](R42-late-reports-keep-the-large-room.md)). Hospitals in league are [R44](R44-hospitals-in-league.md). Three more runs of the attack, on four cores of a very busy machine, reached 903, 892 and 899 MiB.

In pass 2, a stranger, a team, 64 hospitals and three members of twelve attacked one member's process at once, with unfinished heads, reports and relays, long gossip and the costliest admissions.
It reached 940 MiB, and an honest score that needed it took 4.8 s. While a team kept sending large circuits to every member, and filled the teams' and strangers' pools, an honest team's
models of 4, 8 and 15 MiB were saved in 0.7, 1.1 and 7.1 s. Measuring compiled models found bytes that nothing counted: [R60](R60-deep-forests-outside-the-budget.md).

`e2e.TestLargeCircuitsTakeNoMoreThanTheirShare` misses its wait on three cores because its nine nodes share them. There the median went from 0.49 to 1.30 s. With the same attack on another
consortium on the same cores, it went from 0.51 to 1.23 s and from 0.50 to 1.18 s. The test is unchanged.
