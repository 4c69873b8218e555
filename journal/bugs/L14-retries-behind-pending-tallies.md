# L14: pending tallies kept lost blobs from being fetched again for six hours

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
Once 32 pending tallies had each failed one fetch, no other missing blob was asked for until they ended, or until the next scrub.

## Cause
The repair loop took the 32 oldest failures, and only then left out those in progress. So those stayed the oldest.

## Fix
It leaves them out first.

## Tests
`TestPendingTalliesKeepNoOtherBlobFromBeingFetchedAgain`, which was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading, with no run, found that each failure goes to the back, so none can starve another. The loop could still be stopped by the archive: see L61.
