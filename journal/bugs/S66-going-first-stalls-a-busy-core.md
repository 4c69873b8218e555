# S66: a proof that went first could make a hospital on one busy core absent

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of S16.

## How it showed
In an attempt to break the fix for [S16](S16-large-circuits-wait.md), in simulated time. A hospital had one core, of which other programs took half. A minute into a proof that
was estimated at 100 s, another team's short proof ended it. The hospital was then stalled after 260 s. Left alone, it would have delivered after 200.

## Cause
The ledger allows a proof twice what one core should need. The rule on going first counted each proof once, and so gave that margin away. With more cores, they are the margin.

## Fix
A hospital with one core counts both proofs twice when it asks whether they fit.

## Tests
`hospital.TestProofsThatGoFirstStallNoHospitalOnABusyCore` and `hospital.TestNoOrderOfLongProofsStallsAHospitalOnBusyCores`, both seen to fail without the fix.

Tests that changed: their harness can now slow every proof down. The earlier tests leave that at 1.

## Cost
On one core, a proof goes first only among short ones, so S16 shows more often there.

## What was tried and failed
Counting twice on any number of cores was worked out, and would let no proof go before one of the largest. So the margin is half of each core, and a hospital
that gets less than that can still be stalled sooner than if it took its proofs in order.

## Attempts to break the fix
Another 240 random orders of 30 proofs, on 1, 2, 3 and 8 cores at half speed, stalled no hospital in simulated time. An independent reading found the harness as strict as it was:
the slowdown is 1 in every earlier test, and lengthens only the proof, not the time that the ledger allows.
