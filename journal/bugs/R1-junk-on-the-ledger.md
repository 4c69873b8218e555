# R1: one member wrote 250 GB of junk a day into every member's ledger

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
One member's key put 89 MB of random bytes into blocks in 30 s. Blocks are kept for good, and a full disk stops a member.

## Cause
Members offered consensus whatever a peer sent, and kept each block whole. One good item also made a padded entry count.

## Fix
- Members keep, serve and hash only the entries that the rules accepted. That holds against a lying proposer too.
- A vouch, or a list of unreachable hospitals, is refused unless about an eighth of it counts. A sign of life has at most 32 claims.
  A member whose vouch is refused so sends what still counts by itself, at once. Otherwise liars could bury its word on one hospital among stale items.
- Approvals, withdrawals, enrolments, consents and choices have a daily allowance, and so do offers that no honest member joins. No pending score waits for those.
- A member charges each peer for the entries that it brings, until they are accepted. Past 1 MiB it tries them first, and past 4 MiB it drops all but the smallest.
  What a peer only passes on has an account of its own. At first it had none, so a liar that posted copies through an honest member could have held back that member's vouches.

What is left is bounded. Consensus keeps its last 500 blocks whole, so a lying proposer's turns can hold 1.5 MiB each: 63 MiB among 12 members, which does not grow.
A liar can have one false item accepted for each seat of each tally, with its padding, and one tick or sign of life for each key in each block.

## Tests
`e2e.OneMemberCannotFillTheOthersDisksWithJunk` and `e2e.OneLyingMemberCannotFillTheLedgerWithJunk`, both seen to fail first. New: `ALyingProposerLeavesNoJunkInTheHistory`,
`OneGoodItemCarriesNoPadding`, `WhatCanBeRepeatedForEverHasADailyAllowance`, `OneMemberCannotBringInOffersForEver`, `tallies.AnItemAmongStaleOnesIsSentAgainByItself`,
`submitter.APeerIsTrustedOnlyWhileItsEntriesAreAccepted`, `submitter.WhatOthersPostThroughAPeerKeepsOutNoVouchAndNoSignOfLife` and `e2e.SignedJunkStaysOutOfTheLedgerAndMostlyOutOfConsensus`. `ledgertest` now runs every block that has a
refused entry again without it, in every test, and requires the same checkpoint.

Tests that changed:
- Those in `e2e` that look for refused entries now read consensus's own blocks, so that they see as much as before: both in `retries_test.go`,
  `sharesOnLedger`, `eachVouchOn` and `NoStrangersReceiptMakesAVerifierRefuseTrueOnes`. They see refused entries in the last 400 blocks only.
- `api.AnUnreadAnswerIsChargedAndALargeBlobIsNotHeld` makes its large block of an accepted entry, where it used junk.
- The member in `simulation`'s schedules on the same records trims its vouch, as a real one does.

## Cost
The hash of the history changed. A vouch of over 256 bytes is first tried on a copy of the state, until an eighth of it has counted. A slow member's
needed item can take one more block. Neither was measured. Refused entries are no longer public.

## What was tried and failed
Trying every peer's entry first stops neither a lying proposer nor copies of one good entry. An allowance for vouches could stop all scores until midnight.

## Attempts to break the fix
A hostile reading found that one team could use up every honest member's allowance of offers, and so stop all submissions until midnight: R23, which is fixed.
It found no way to keep an honest vouch out by padding or by a peer's debt. Of the changed tests it compared only those in `retries_test.go`, whose assertions are the same.
