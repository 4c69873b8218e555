# F495: a team whose finalist is set aside holds a board on its old cohort

**Status:** fixed

**Found by:** the mixed simulation ([F493](F493-the-simulation-excused-waits.md)), in 1 of 430 fresh worlds.

## How it showed
With seed 982609355180, the members called a team's finalist hostile, and hospitals then came back. The other three teams were scored again over 23 hospitals, but the group over 18 stayed first.
One team's best model had been sealed late, and had no score in that group.

## Cause
Such a model is never scored again. But `reviewDropout` looks only at its first and second scores, so no seal tells the board to do without its team.

## Fix
`reviewDropout` now asks what the rule for second scores asks. So does `reviewBehind`, which had the same gap, so that such a challenge never had its result.

## Cost
None.

## Tests
`mixed.TestATeamWhoseFinalistIsSetAsideHoldsUpNoOthersRank` and `ledger.TestAResultWaitsForNoTeamWhoseFinalistWasCalledHostile` were seen to fail without the fix.
