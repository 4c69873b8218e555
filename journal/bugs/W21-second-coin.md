# W21: a lost disk gave a hospital a second coin

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
After three of four members had been rebuilt in turn, all three answered a second commitment. With one liar, one lost disk was enough, and nothing went on record.

## Cause
Which commitment a member had answered was only on its own disk.

## Fix
The first commitment from each seat goes on the ledger, and a member answers only for the one that its own ledger shows. The f+1 members whose turn it is bring it at once, and the others after a second.
A different one is refused and goes on record, as before. The members' store of commitments is gone, and with it the values that a restored database took over from the old one.

## Tests
Seen to fail first: `tallies.AnEmptyDiskGivesNoHospitalASecondCoin`. `e2e.MembersThatLostTheirDisksGiveNoSecondCoin` and `e2e.AMemberThatLostItsDiskGivesNoSecondCoin` were run only with the fix.
New: `ledger.TheLedgerKeepsOnlyASeatsFirstCommitment`.

Tests that changed:
- The first of those, and `AMemberAnswersForOneCommitment`, make blocks while they wait for an answer. The latter restarts on an empty disk, and looks on the ledger for what is kept.
- `AnAnsweredCommitmentOutlastsALossOfPower` tested the store. It now requires that no answer comes before a block, and that the ledger's commitment overrules the one that a member saw first.

## Cost
Each sampled score waits for one more block, and puts about 200 bytes for each hospital on the ledger. A dead member delays a coin as it does any block. Neither was measured. A vouch has a new field.

## What was tried and failed
Nothing was built besides. If a rebuilt member abstained, then with f members down no pending tally would get a coin. Hospitals could post their own commitments, at an entry each where members need one for all.

## Attempts to break the fix
A hostile reading found no second coin by another encoding, another sharing, a member that is behind or a widening, which keeps the first commitment. No member can forge one, and a refused one changes nothing.
The changed tests are as strict about coins. That a race of commitments makes a member post only one entry is no longer checked, only that one lie goes on record.
