# R42: one hospital's late reports could keep a member's large room

**Status:** fixed in pass 1

**Found by:** an independent attempt to break the fix of R26.

## How it showed
An attempt to break R26's fix found it by reading. A stalled hospital sends its late report on a large circuit again and again, four times a second, to too few
members to be brought back. Those then admit no large model, check no other large circuit and serve no wide receipt, and their pools stay small.

## Cause
The checks of one tally share the large room, and leave it only when none is under way. Each of these takes longer than the gap between two.

## Fix
A member checks one such late report of a hospital at a time, as it does with a seat's reports before the seal. It tells the hospital to send any other again.
Whoever waits for the room gets it between two checks.

## Tests
`tallies.TestOneHospitalsLateReportsOnALargeCircuitAreCheckedOneAtATime` hung without the fix, with both reports in one turn at the room. The attack was not run against a member's process.

## Cost
A stalled hospital that owes several large proofs may have to send some again a second later.

## What was tried and failed
Nothing.

## Attempts to break the fix
Two hospitals could still keep the room between them: [R50](R50-two-hospitals-keep-the-large-room.md). A reading found no way out of a check that leaves its hospital marked as being checked.

In pass 2, by reading only: a deep forest was not held to this rule, since it did not count as large ([R60](R60-deep-forests-outside-the-budget.md)). It now is.

Checks before the seal could still share a turn without end: [R103](R103-repeated-checks-keep-the-large-room.md). No attack on this fix has been run against a member's process.
