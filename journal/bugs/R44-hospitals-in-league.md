# R44: many hospitals in league can fill a member's memory

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of R26.

## How it showed
By the arithmetic of [bounds.md](../../internal/BOUNDS.md#a-members-capacity). Then 64 hospitals kept 4,000 connections to one member, with unfinished requests and reports on them, and took it to 1,770 MiB.

## Cause
What hospitals and members need is kept outside the budget, so that no flood evicts it ([R26](R26-bounds-do-not-add-up.md)). Each could keep far more there than an honest one needs:
128 connections, 4 MiB of calls, and twice its credit in reports that never had to end.

## Fix
- A hospital is spared two connections and its stream of duties. That cannot be evicted, but it is taken from the budget. Its other connections and calls are charged like anyone's,
  beyond 16 MiB of calls for all hospitals. A connection of HTTP/1 that is no stream is a visitor's, whoever made it.
- Reports are read only into 56 MiB that all hospitals share. Half of each lane serves hospitals in turn, so no flood keeps one out. What is slow to arrive, or waits for the large room, is in a scratch file.
- All hospitals' calls share one rate of bytes.

The same attack now takes a member to 856 MiB. With 988 hospitals, a stranger's flood and a team's costliest admissions at once, it reached 887 MiB, and an honest score that needed that member took 2.4 s.
By the arithmetic, which charges each connection the most that it could hold, that mixture could still pass 1 GiB, since what is spared never leaves the pools under 80 MiB.

## Tests
`link.TestTheConnectionsOfManyHospitalsFitBesideAMembersBudget` lost only its mark. `e2e.TestHospitalsInLeagueCannotExhaustAMembersMemory` was seen to fail without the fix.
`api.TestHospitalsInLeagueHoldNoMoreThanTheBays`, `api.TestStalledAndSlowReportsHoldNoOtherUp` and `fair.TestWhatACrowdIsSparedLeavesThePoolsLessButNeverNothing` were not run without it.

## Tests that changed
`api.TestWorkUnderWayIsBoundedHoweverMuchIsSent` asks for nearly as many requests under way as the bound allows. Two of its three bounds are now lower: 584 short reports for 4,096, and 2 of the largest for 16.

## Cost
With 1,000 hospitals the pools and caches have about 350 MiB. Fewer reports are checked at once, and only two of the largest. In a rush, reports pass through scratch files.
A hospital that fetches many models from a flooded member may be told to try again. None of this was timed. `wide.json`, cut to 400 hospitals, four members and four submissions at once,
scored them all over every hospital on four cores, with a member at 531 MiB. With 988 the nodes did not start on so few cores.

## What was tried and failed
With any two connections spared, the mixture reached 1,062 MiB, since those of HTTP/1 can hold long headers.

## Attempts to break the fix
With real processes, 2,000 hospitals and a large admission took a member to 1,049 MiB: [R73](R73-thousands-of-hospitals-beside-a-large-admission.md). A reading found no deadlock among the lanes.
The formerly marked test lost only its mark, and the changed one has lower bounds and still asks for every answer.
