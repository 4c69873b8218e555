# G1: a later challenge's final blocked the first one's for good

**Status:** fixed

**Found by:** an independent test of the ledger's rules, on real nodes.

**Upgrade:** Under rules 3, a final waits for an earlier challenge's on the same records.

## How it showed
Six hospitals had sets for the first final, and seven for a later one on the same records. The later was sealed while the first awaited its shortlist, and no sum over the six was safe any more.

## Cause
Only the closing times of two finals were ordered, and not their seals. Equal closes allowed the same race.

## Fix
Under rules 3 the later final waits, and `status` says for what. It may pass a first one that is held for want of reports, if it leaves that one's hospitals a cell of their own.

## Cost
A later final can wait up to 30 days for an earlier one's shortlist.

## Tests
`ledger.TestALaterFinalOnTheSameRecordsLeavesTheFirstItsCohort` and `mixed.TestEveryTallyEndsThoughAShortlistComesAfterALaterClose`.
