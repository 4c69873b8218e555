# C5: `make test-simulation` failed on fresh seeds

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
6 of 18,000 schedules failed.

## Cause
In each, a revoked team's tally became an overrun. One was [W18](W18-revoked-team-costs-the-final.md), and in five the tally was sealed without whole cells.

## Fix
A revoked team's tallies are like any others.

## Tests
The six seeds are now among the usual ones. They failed at ba3a578, by the report that found them, and four were seen to fail with the fix taken out.
Two runs of 1,000 fresh seeds for each kind showed two more faults, both in the simulation.

Tests that changed:
- Its members now send what is new in a vouch again if the whole is refused as padded, as real ones do. Without that, 27 of 1,000 schedules with changes failed.
- A schedule on shared records ends with two blocks of reports. In one, a hospital had enrolled in the very last block.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading made a revoked team's tallies overruns again, and four of the six seeds failed. The two changes to the simulation excuse nothing.
