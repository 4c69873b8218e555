# K26: a false report that is late never goes on record

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. A false report never counts, but goes unrecorded if it is oversized, over an hour late, among a flood of needless ones, or on a round of a stopped job.

**Found by:** a review of `3cb015e8`, by reading.

## How it showed
A member refused a false report that came in time, and took one without an error after the score was published.

## Cause
A member did not check a report that no sum needed. If it checked a late one for a stalled hospital, it only refused a false one.

## Fix
A member checks a report that missed its seal or follows a good one, and accuses its hospital as usual. Such reports can come without end, so it checks 8 of a hospital's and then one in 5 s, and keeps one as evidence for a tally.
It accuses nobody over a report from another generation or attempt, which may have been good in blocks that were given up.

From rules 3, a tally that is set aside or given up takes accusations as a published one does, and keeps those that it had. Members check its late reports within the same limits, for an hour. Such a lie bars nobody.

## Cost
An honest hospital's late reports are now checked too, at that rate. That was not timed.

## Tests
`tallies.TestAFalseReportThatComesAfterTheScoreGoesOnRecord` and `TestAFalseReportThatFollowsAGoodOneGoesOnRecord` were seen to fail without the fix.
So were `TestAFalseReportOnASubmissionThatWasSetAsideGoesOnRecord`, which has lost its mark, and `ledger.TestEachLieOverASubmissionThatWasSetAsideGoesOnRecordOnce`.

## What is still open
Evidence is kept for good, so an oversized report, or one for every old score, would let a liar fill disks. The rules take no accusation on a round that was dropped, whose job has ended. Late shares were not tried.
Marked as expected to fail: `tallies.TestAFalseReportThatComesHoursAfterTheScoreGoesOnRecord`.
