# R60: the circuits of deep forests were held outside a member's budget

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of R26.

## How it showed
An attempt to break [R26](R26-bounds-do-not-add-up.md)'s fix measured compiled models. A forest of 100 trees of depth 11, in a file of 10 MiB, takes 133 MiB and costs 3.2 ms a record, which did not count as large.
Each report holds its model while it waits for its batch, so a backlog on one team's twenty would hold over 2 GiB. No such backlog was run against a member's process.

## Cause
Whether proofs are checked in the large room went by their cost alone, and a deep forest is cheap to prove for its size.

## Fix
A member remembers which models took over 64 MiB when it compiled them, and checks their proofs in the large room too. Smaller ones are still held outside the budget once the cache lets them go,
for as many tallies as have reports in the intake's lanes ([R44](R44-hospitals-in-league.md)).

## Tests
`tallies.TestADeepForestIsCheckedInTheLargeRoom` was seen to fail without the fix.

## Cost
Those proofs are checked for one tally at a time.

## What was tried and failed
A lower limit on the cost would have caught ordinary forests of 500 trees, which take a quarter of that memory.

## Attempts to break the fix
Twenty models just under 64 MiB were held at once: [R72](R72-a-backlog-of-smaller-circuits.md).
