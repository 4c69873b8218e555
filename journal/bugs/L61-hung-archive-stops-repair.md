# L61: an archive that hung stopped all repair, and a return from a lost disk

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of L9.

## How it showed
In a hostile reading of L9's fix. With a named pipe for a volume, a rebuild and the repair loop waited for ever.

## Cause
Both look in the archive before they ask a peer, and a read of a file has no time limit.

## Fix
A read that takes over 30 s counts as missing, so the blob is fetched. While eight such reads last, no other begins.

## Tests
`TestRepairAndRebuildDoWithoutAnArchiveThatHangs`, which was seen to fail without the time limit.

## Cost
While the archive hangs, its evidence comes back to the data folder, as it does while that is not mounted. A move still waits for the storage, and so does a download that has begun.

## What was tried and failed
Nothing.

## Attempts to break the fix

In a run, 40 callers at once read a volume that hung. All returned, and once the storage answered, no read or goroutine was left. The bound of eight counts only reads that have outlasted their
time, so 47 hung at once; the callers' own turns bound that number. A reading of every use of the archive found no other wait than the two under "Cost".
