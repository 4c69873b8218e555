# R73: thousands of hospitals beside a large admission take a member past 1 GiB

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of R44.

## How it showed
[R44](R44-hospitals-in-league.md) left it by arithmetic. With 2,000 hospitals that each kept two unfinished reports, and 1,900 strangers' connections, a member took 730 MiB.
An honest forest of 101 MiB then took it to 1,011 MiB, and files made to swell to 1,049 and 1,092 in two runs. With 988 hospitals, R44 measured 887.

## Cause
Nothing could evict a hospital's two connections, and the large room cannot be evicted either. Both came on top of the 80 MiB that the pools always keep.
By arithmetic, so can up to 256 MiB of models that checks hold once the cache has let them go ([R72](R72-a-backlog-of-smaller-circuits.md)). That was not run.

## Fix
A member spares 1,024 hospitals at once, which covers the 1,000 nodes that are promised. One that connects after those is charged for all that it holds, and gives way like anyone.
Members' connections have a pool of their own, so they are always spared. The same attack now takes a member to 894 and 895 MiB in two runs. A backlog of circuits on top of it has still not been run.

## Tests
`e2e.TestThousandsOfHospitalsBesideALargeAdmissionLeaveAMemberWithinItsMemory` lost only its mark. `fair.TestOnlySoManyOfACrowdAreSparedAndTheOthersGiveWay` was seen to fail without the fix.
`link.TestAMemberIsSparedHoweverManyHospitalsCameFirst` was not run without it.

## Cost
None with up to 1,024 hospitals. With more, a flood or a large admission can cut the later ones off from a member for as long as it lasts, and a league of 1,024 can take all the spared places.
By arithmetic, a member has room for the connections of about 1,800 hospitals at once. No honest consortium of that size was run.

## What was tried and failed
Nothing.

## Attempts to break the fix
In a test, 2,048 parties came, grew, changed their names and went at random for 20,000 steps, while a room was entered and left. The sums held, and every place came back.
But a full pool evicted one that was spared: [R90](R90-a-league-evicts-what-is-spared.md), which is fixed.
By reading, a hospital that came late stays unspared until it has let all go, even if a place is free. Beyond 2,048 hospitals, the limit of 4,096 connections can close a spared one.
