# W620: `consortium show` gives the founders' quorum

**Status:** fixed

**Found by:** a trial as a new user would make it.

## How it showed
After three members were added to four, it said "7; the ledger needs 3, and 5 decrypt a score", and its JSON had `"quorum": 3`. So did `consortium update`. The ledger itself needed five, as receipts showed.

## Cause
The figure was taken from the number of founders.

## Fix
It is taken from the latest roster.

## Tests
Every change of size in `e2e/resize_test.go` now reads that line.
