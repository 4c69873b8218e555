# F495: a team whose finalist is set aside holds a board on its old cohort

**Status:** open. Another team can then be ranked by a worse model than its best.

**Found by:** the mixed simulation ([F493](F493-the-simulation-excused-waits.md)), in 1 of 430 fresh worlds.

## How it showed
With seed 982609355180, the members called a team's finalist hostile, and hospitals then came back. The other three teams were scored again over 23 hospitals, but the group over 18 stayed first.
One team's best model had been sealed late, and had no score in that group.

## Cause
Such a model is never scored again. But `reviewDropout` looks only at its first and second scores, so no seal tells the board to do without its team.

## Fix
Not yet made. The seed passes if `reviewDropout` also asks `groundsAgainst`. By reading, `reviewBehind` has the same gap.

## Tests
Marked as expected to fail: `mixed.TestATeamWhoseFinalistIsSetAsideHoldsUpNoOthersRank`.
