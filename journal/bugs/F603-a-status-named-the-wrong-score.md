# F603: after a hospital's return, a status named a score that was no longer ranked

**Status:** fixed

**Found by:** an independent test of the core, on real nodes.

## How it showed
A submission was scored over 12 hospitals, and again over 7 while one was gone. That one returned, and the board ranked the first score again. `status` and the team's page gave the second as the one that counts, for good.

## Cause
They took the latest second score, whatever its cohort.

## Fix
From rules 3, once the latest is sealed, they take the one over the challenge's result, or else over its standing cohort. If that is the first, the status has no `rescored_as`.

## Cost
The proof of such a status has one more record.

## Tests
`ledger.TestAStatusNamesTheScoreThatIsRanked`, seen to fail without the fix.
`TestAResultWaitsForNoTeamWhoseFinalistWasCalledHostile` found a second score from after the result by its `rescored_as`. It now finds it by its id, and wants the status to name none.
