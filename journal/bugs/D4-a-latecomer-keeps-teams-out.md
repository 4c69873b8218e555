# D4: with no leaderboard, a latecomer could keep every new team out

**Status:** fixed

**Found by:** an independent test of the sealed final, by reading.

## How it showed
A sixth hospital enrolled after the opening, and approved nobody. Every team's first submission was then refused, against promise 124.

## Cause
Only hospitals in cells can require approval, unless there is no cell yet. With no leaderboard there is none until the final's seal.

## Fix
The challenge notes how many seats it had when it was first open with enough for a score. Those stand for the first cell. A later hospital that refuses a team stays out of the final itself.

## Tests
`ledger.TestALatecomerCannotKeepATeamOutOfASealedFinal`.
