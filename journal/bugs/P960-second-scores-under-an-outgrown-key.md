# P960: a closed challenge is scored again under a key that has been outgrown

**Status:** open.

**Found by:** an independent reading of [P802](P802-growth-between-two-rounds.md)'s fix.

A hospital was gone at a challenge's close, so nothing was queued, and the challenge passed for ended. Four members became ten with no `--expose`.
The hospital then returned, the standing cohort changed, and every hospital was asked for new reports under a key that three founders can use.

## Tests
`ledger.TestNoSecondScoreIsReportedUnderAKeyThatWasOutgrownAfterTheClose` was seen to fail, and is marked.
