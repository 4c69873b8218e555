# F700: the benchmark called a score lost that was still on its way to the board

**Status:** fixed.

**Found by:** the saved fault workload 3580541801, which reported four scores as "shown, and gone".

## How it showed
Four teams had their receipts when the ledger stopped at block 37, which sealed those tallies. The recovery kept that block.
The read-back came seconds after the members were up again, and found the four still decrypting. Block 42 published them.
All 22 members' folders held the same four results, and the checker found them equal to what the teams had been shown. Nothing was lost.

## Cause
A team is shown its score from the seal on. The judge wanted every score that had been shown to be on the board at the read-back, also in a run that ends with work pending.

## Fix
Such a score is not lost if no client had seen it as published, it was shown in one way only, it is still sealed at the read-back, and the ledger that the checker reads afterwards has published it.
The checker holds its counts and hospitals against that ledger, as before. Every other case is still a loss.

## Cost
None. The submission still counts as pending, so the run fails as it did.

## Tests
`bench.TestAScoreThatWasShownAtItsSealIsLostUnlessTheLedgerPublishesIt`.
