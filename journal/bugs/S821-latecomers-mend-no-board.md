# S821: a split board stays split when latecomers give it a cohort again

**Status:** fixed.

**Found by:** the mixed simulation, with seed 939754701994, during a trial of slower second scores.

## How it showed
Revocations left a panel with no cohort, so its queued second scores were given up. Five latecomers then formed a cell, and the teams' bests stayed on different patients until somebody submitted again. Nothing was wrong or lost.

## Fix
A queued submission that finds no cohort has that put on record, and a new cell on such a panel begins a sweep.

## Tests
`ledger.TestASplitBoardIsMendedOnceLatecomersGiveItACohortAgain` failed before, without the trial's change.
