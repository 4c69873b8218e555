# G2: one team that renounced its key froze a board's ranking

**Status:** fixed

**Found by:** an independent test of the ledger's rules, on real nodes.

## How it showed
Four teams were scored over five of ten hospitals, and the leader renounced its key. The group over all ten never went first.

## Cause
The ledger never scores a revoked team again, and the board waited for 95% of all teams. A second score that was set aside did the same.

## Fix
Under rules 3 each seal over the standing cohort, and so its row, says how many teams will never be scored over that. The board leaves those out of its count.

## Cost
A board learns of a revocation with its next score.

## Tests
`ledger.TestATeamThatWillNotBeScoredAgainHoldsUpNoRank`.
