# R73: thousands of hospitals beside a large admission take a member past 1 GiB

**Status:** open. If about 2,000 admitted hospitals flood a member while a team has it admit the costliest files, it passes 1 GiB.

## How it showed
[R44](R44-hospitals-in-league.md) left it by arithmetic. With 2,000 hospitals that each kept two unfinished reports, and 1,900 strangers' connections, a member took 730 MiB.
An honest forest of 101 MiB then took it to 1,011 MiB, and files made to swell to 1,049 and 1,092 in two runs. With 988 hospitals, R44 measured 887.

## Cause
Nothing can evict a hospital's two connections, and the large room cannot be evicted either. Both come on top of the 80 MiB that the pools always keep.
By arithmetic, so can up to 256 MiB of models that checks hold once the cache has let them go ([R72](R72-a-backlog-of-smaller-circuits.md)). That was not run.

## Fix
None yet.

## Tests
`e2e.TestThousandsOfHospitalsBesideALargeAdmissionLeaveAMemberWithinItsMemory` is marked.

## Cost
None.

## What was tried and failed
No fix was built. Evicting those connections would let one team's uploads cut honest hospitals off, and making the large room wait for them would let the league stop every large model.
