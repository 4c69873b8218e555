# C5: `make test-simulation` failed on fresh seeds

**Status:** fixed in pass 1

## How it showed
6 of 18,000 schedules failed.

## Cause
In each, a revoked team's tally became an overrun. One was [W18](W18-revoked-team-costs-the-final.md), and in five the tally was sealed without whole cells.

## Fix
A revoked team's tallies are like any others.

## Tests
The six seeds are now among the usual ones. They were not seen to fail again first. SIMRESULT

## Cost
None.

## What was tried and failed
Nothing.
