# S12: while the ledger's time stood still, a wait of 10 s took half an hour

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
With over f clocks behind the ledger, a silent hospital held all scores for 9,901 blocks.

## Cause
Each such block added 1 ms to the timers.

## Fix
It adds 50 ms, which is a third of the shortest block.

## Tests
`AnAbsentHospitalCostsOneWaitWhileTheLedgersTimeStandsStill`, seen to fail first.

## Cost
Such a wait still takes about three times as long as it should. It was not run on real nodes.

## What was tried and failed
Nothing.

## Attempts to break the fix
On the rules alone, a wait of 10 s took 199 blocks whether each added 0 or 1 ms, and 4,951 blocks if each added 2 ms. No honest clock gives such times. A liar can choose them only beside a clock
that is far behind, and the two must be over f together. That is outside the fault bound, so it was left.
