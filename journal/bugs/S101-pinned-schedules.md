# S101: three seeds of the simulation no longer played the cases that they were kept for

**Status:** fixed in pass 2

**Found by:** a reading of the changed tests.

## How it showed
In a check that followed [S92](S92-a-seed-lost-its-case.md). Two seeds were kept for a patch and a cell that overlap. Neither came to that any more, nor did any of the usual schedules.
Another, 3193328045404766280, was kept for a dropped round that made a hospital absent, and passed with that bug planted again.

The two seeds with a seal after a patch still have one, and in all six with a revoked team it is still revoked while its tally collects. The one on shared records was not checked.

## Cause
A change to the rules or to the parties moves the draws of every later step, and no test asked for these cases.

## Fix
Only tests changed. The overlap has a test of its own. The dropped round already had one, `ledger.TestStoppedJobsMakeNoHospitalAbsent`, which failed with the planted bug.

## Tests
`simulation.TestNeitherTheRuleNorItsTwinLeavesOutSetsThatOverlap`, seen to fail when the twin allowed an overlap.

Tests that changed: `TestSchedulesWithChangesAndTraining` and `TestSchedulesWithTimesAndFinals` keep their seeds and draws, and now also fail if no team is revoked while its tally collects.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
Both changed tests were compared with their earlier text, and are as strict. They have the same seeds, numbers of schedules and required cases, and one case more. The line that counts it only reads the ledger, and draws nothing.
Both passed, with that case in 2 and in 7 schedules. It is required of each group of schedules and not of each pinned seed, so a single seed can still lose its case unnoticed.
The rules changed again for [S110](S110-one-team-holds-second-scores.md) to [S113](S113-a-lag-outlasts-its-queue.md), and every group of schedules still had its required cases.
