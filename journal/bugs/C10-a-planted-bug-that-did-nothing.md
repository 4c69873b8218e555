# C10: a planted bug no longer did anything

**Status:** fixed in pass 2

**Found by:** a run of `make test-planted`.

## How it showed
`make test-planted`, which is no part of `make test`, was run for the first time since the first pass. It passed 48 of 50 cases. One failure was [X42](X42-a-diverged-member-waits.md).
The other found nothing wrong with a build that should swap two scores of one record.

## Cause
That edit was on the path for a full batch. Since [P40](P40-known-by-its-size.md), a hospital with 1,000 records takes the one for a batch that is filled up.

## Fix
The edit comes before the two paths part.

## Tests
That case was seen to fail, and now passes, with all nine scores found wrong. The other 48 were not run again.

Tests that changed: that edit in `bugs.toml`. It swaps the same two scores, in any batch with over 500 real records.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
The edit was read against its earlier text. It swaps the same two scores under the same condition, now on both paths, and the case must still be found under the same promise.
