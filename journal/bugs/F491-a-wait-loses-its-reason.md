# F491: after a recovery, a score that waited for hospitals no longer said why

**Status:** fixed

**Found by:** the mixed simulation, once it read the status of every tally that waits ([F493](F493-the-simulation-excused-waits.md)).

## How it showed
In 7 of 89 worlds, a submission to a panel with no cell waited for good with only "5 of 6 hospitals (asked again, since the ledger was recovered)". Nothing said that more must enrol.

## Cause
A status gave its reason only if a seal had been tried and had failed. A recovery clears that mark, and on such a panel nobody is asked, so no seal was tried again.

## Fix
A panel with no cell always gives its reason. No state changes.

## Cost
None.

## Tests
`mixed.TestEveryFeatureTogether` failed without the fix with seeds 11 and 17, as did both tests on shared records.
