# Y6: a member on a snapshot had lost two guards of version 1

**Status:** fixed

**Found by:** a comparison of the promises and tests of versions 1 and 2.

## How it showed
Version 1 stayed silent in the first rounds of each start, and took a disk that was behind for an old one unless peers recalled its votes. Version 2 did neither, and noticed a snapshot only if a peer showed it a later vote within its start.

## Fix
Both guards guessed whether a vote had been forgotten. The [witness](../2027-01-09-rollbacks.md) knows, down to one prevote, and needs no peer. It also makes `member found` refuse a member that has voted.
Where the witness went back too, a forgotten vote or signature now counts whenever it is shown.

The old guards were not brought back. Silent rounds restore no lock, so version 1 forked in spite of them ([L102](L102-liars-and-an-absent-witness.md)). To call every disk old that is three blocks behind would now stop the ledger after a plain loss of power beside one absent member.
A lone snapshot with its witness, of which no peer holds a later vote or signature, is part of [P80](P80-snapshots.md).

## Tests
`recovery.TestAWitnessShowsASnapshotThatLacksEvenOneVote` and `recovery.TestASurvivorThatAnswersAfterTheStartIsHeard`.
