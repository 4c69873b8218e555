# F602: after an outage and a revocation of one hospital, the best model did not win

**Status:** fixed

**Found by:** an independent test of the core, on real nodes.

## How it showed
One of 12 hospitals was gone, returned, and was then revoked. A team sent the best model, which was scored over the 7 of that outage. The group of 12 stayed first for good, without it.

## Cause
That of [F600](F600-a-board-missed-a-return.md). Every earlier best had a score over the 7 already, so no second score showed that the board had moved.

## Fix
That of F600.

## Cost
None beyond that.

## Tests
`ledger.TestABoardFollowsARevocationToTheCohortOfAnEarlierOutage` and `web.TestAPageFollowsARevocationToAnEarlierCohort`, both seen to fail without the fix.
