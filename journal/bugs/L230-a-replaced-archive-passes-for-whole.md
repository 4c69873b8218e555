# L230: a member whose archive had been replaced said that it was whole, with none of the archived evidence

**Status:** fixed in pass 4

**Found by:** an independent test of the operator's tools, on real nodes.

## How it showed
Four members had archived three scores. Each in turn got empty storage and `member mark-archive`, as the guide says, and the next waited for `/health/whole`.
That answered 200 within 7 s, and nothing was fetched. After the fourth, no receipt could be had and `audit` failed, for good.

## Cause
Nothing tied the result of a scrub to the storage that it had read. Any mark would do, and the next scrub was up to six hours away.
A restart helped only if an archived tally was among the newest 256. The same went for an older snapshot of the storage, a copy that lacked volumes, and a setting that was changed or removed.

## Fix
The data folder's file `archive-used` now lists each volume with its size and time. A move saves that list before it deletes a pack.
The member compares it with the storage every 5 s, around each move, and at each request for `/health/whole`. After any change but its own move, it is not whole until a new scrub has ended, even across a restart.
It is not whole either while the listing fails or hangs, or after a start until the first listing. Storage that comes back as it was costs no scrub.

## Tests
`blobs.TestAMemberWhoseArchiveHasChangedIsWholeOnlyOnceItHasEveryBlobAgain` has nine kinds of change. Each was seen to fail with the comparison taken out.
`TestAnArchiveThatIsAwayOrSilentForAWhileCostsNoScrub` has the other side. In the first case, run again on real nodes, each member fetched its evidence before it answered 200, and the receipts and the audit passed.
A member that restarted without the setting, behind 256 newer tallies, had said that it was whole with the evidence of 256 of 259. It now had all 259.

## Cost
A listing of the archive every 5 s and at each probe, and one more synced file for each volume that is written. Neither was timed. A probe answers 503 if the listing takes over 3 s.
A scrub follows a copy of the archive that does not keep the files' times, and the first start on an earlier build's archive. The files `archive-used` and `progress` hold more, and old ones are still read.

## What was tried and failed
Nothing. A random id in the mark was weighed, and not built: a snapshot or a partial copy has the same id.

## Attempts to break the fix
Rot that leaves a volume's size and time as they were is still found by a read or by the six-hourly scrub, as in the data folder.

An independent attempt on real nodes emptied the storage, or removed or cut a volume, 16 times, with kills, rebuilds and restores, and 24 times more during a move. The member always had its evidence again when it answered 200, and stayed at 503 while its peers were down.
With 1,000 volumes a probe took 3 ms on local storage. With each look at a file delayed by 4 ms, seven probes of eight answered 503, though nothing was missing.
The listing has since looked at 32 volumes at a time. `blobs.TestALargeArchiveOnSlowStorageIsListedWellWithinAProbesPatience` was seen to take 4 s of its made-up time with one at a time. That was not run again on real nodes.
