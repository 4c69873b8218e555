# F304: a rebuilt member was never whole while a tally was pending on which it alone had vouched for a report

**Status:** fixed.

**Found by:** an independent test of lost disks.

## How it showed
A report reached one member, which vouched for it and lost its disk. The hospital stayed down. For as long as the score waited, that member said that blobs were missing, and its backups failed.

## Cause
It wanted every report that bore its vouch, even one that had never counted.

## Fix
It still fetches such a report, and is whole without it once a quorum lacks it. A backup needs only those that count.

## Cost
None.

## Tests
`blobs.TestALostReportThatNeverCountedLeavesAMemberWhole`, seen to fail.
