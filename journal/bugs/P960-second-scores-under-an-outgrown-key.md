# P960: a closed challenge is scored again under a key that has been outgrown

**Status:** fixed.

**Found by:** an independent reading of [P802](P802-growth-between-two-rounds.md)'s fix.

A hospital was gone at a challenge's close, so nothing was queued, and the challenge passed for ended. Four members became ten with no `--expose`.
The hospital then returned, the standing cohort changed, and every hospital was asked for new reports under a key that three founders can use.

## Fix
Growth that passes a challenge over as ended now ends it for good, and nothing of it is scored again. To count it as running would not do: a revocation or a team's new key can bring second scores at any time.

## Cost
Scores that left that hospital out stay ranked apart.

## Tests
`ledger.TestNoSecondScoreIsReportedUnderAKeyThatWasOutgrownAfterTheClose` was seen to fail.
