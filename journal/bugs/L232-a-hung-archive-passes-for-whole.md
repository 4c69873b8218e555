# L232: a member whose archive hung said that it was whole, and could not stop

**Status:** fixed in pass 4

**Found by:** an independent test of the operator's tools, on real nodes.

## How it showed
The storage of a member's archive hung, as a network file system does when its server is away. For the 90 s watched, `/health/whole` was 200 and the log silent. A SIGTERM then took 60 s, and ended with status 1.

## Cause
The loop that looked for the mark had no time limit, and a stop waited for it. [L61](L61-hung-archive-stops-repair.md) had limited only the reads of volumes.

## Fix
Since [L230](L230-a-replaced-archive-passes-for-whole.md), a listing that does not end counts as storage that is away. The log now says so too. A member that stops gives up its reads of the archive, and waits 3 s for a move.
A move that is left behind can delete no pack, and keeps a later start in the same process from moving.

## Tests
`blobs.TestAMemberStopsWhileItsArchiveHangs`, seen to fail without the fix, and `TestAnArchiveThatIsAwayOrSilentForAWhileCostsNoScrub`. In the first case, run again on real nodes, the member answered 503, logged it, and stopped at once with status 0.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes stopped a member three times on storage that hung, twice after a start on it. Each stop took about 3 s or less, with status 0.
A member that was rebuilt on such storage took 90 s to come up, with six tallies, and then had all their evidence.
