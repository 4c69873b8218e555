# F5: a team started six training jobs in one day

**Status:** fixed

**Found by:** an independent test of clocks, on real nodes.

## How it showed
The ledger was idle over midnight, and the first job after it was charged to the day before.

## Cause
That of [H4](H4-a-job-after-the-close.md), with no outage.

## Fix
The end of the ledger's day is one of a job's deadlines.

## Cost
Two blocks more for such a job.

## Tests
`replica.TestNoJobIsChargedToYesterday`.
