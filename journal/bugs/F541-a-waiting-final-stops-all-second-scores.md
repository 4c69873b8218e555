# F541: a final that waited for a dead hospital stopped every challenge's second scores

**Status:** fixed

**Found by:** an independent test of finals and second scores, with hospitals killed.

## How it showed
One challenge closed with two finalists while a hospital that was in no other challenge was down. In another challenge, a hospital missed one score and returned.
For the 100 s watched nothing was scored again, and that board ranked its two teams apart. It mended within 30 s of the first hospital's return. This was a delay of promise 114, and version 2 has it too.

## Cause
No second score begins while hospitals are at work on two submissions, over all panels. `atWorkOn` took any hospital that is not absent to be at work.
On a final's panel, a hospital that is silent or has retired the challenge is not absent until the final's patience is over. So each finalist that it owed counted as work.

## Fix
From version 3, `atWorkOn` leaves out such a hospital on every panel. It shares `isAway` with `Absent`. The final waits as long as before.

## Cost
A hospital that returns to a final can find that second scores have begun. It puts those behind newer work.

## Tests
`ledger.TestAFinalThatWaitsForAHospitalStopsNoSecondScore` was seen to fail without the fix, for a silent hospital and for one that has retired the challenge.
It also checks that second scores still yield to a hospital that works on the final, that the final still waits, and that version 2's rules are unchanged.
The case that first showed it was run again on real processes, and the board mended while the final still waited.
