# H4: a training job that was sent after the close ran

**Status:** fixed

**Found by:** an independent test of outages, on real nodes.

## How it showed
All members were paused over a challenge's close. Jobs that were sent ten seconds after it got into the first block, and ran.

## Cause
That block bears the time at which the outage began. Members held only choices and expiries against their own clocks.

## Fix
`ledger/deadlines.go` has one table of the times at which the verdict on an entry changes. Members keep an entry out of blocks while one of those lies between the ledger's time and their clocks. That also covers amendments, new challenges, seats in a final, shortlists, codes and approvals. A member that is posted such an entry has two empty entries ordered, so that nobody waits for an idle ledger.

## Cost
Two blocks more for such an entry. It needs no switch of the rules.

## Tests
`replica.TestNoEntryIsJudgedByTheTimeBeforeAnOutage`.
