# F101: a later challenge let missed deadlines take more than half of a panel's splits

**Status:** fixed

**Found by:** a lead from an independent reading of the ledger's rules, and then a test on the rules alone.

## How it showed
Misses had made three of a panel's seven splits. Once a challenge on the same records was admitted, a fourth miss made another.

## Cause
The count was left behind when the panel's history became a shared one.

## Fix
Rules 3 carry it over.

## Cost
None.

## Tests
`ledger.TestALaterChallengeGivesMissesNoMoreSplits`.
