# F270: a restart at one end of a cut link stops the ledger

**Status:** fixed.

**Found by:** an independent attempt to break the fix of M5.

## How it showed
Of four members one was down, and two were cut from each other. Scores came until one of those two restarted, and again 6 s after the link was mended. Nothing was lost or wrong.

## Cause
A start needs a quorum's last votes, and asked for them only over direct links. Only gossip is forwarded.

## Fix
After 3 s a start asks by gossip too, and members answer and forward before their consensus runs. An answer is signed, and holds a number that this start drew.
It still takes a quorum's. To go on after a wait would let a timer decide how many peers may show a member its forgotten votes ([P80](P80-snapshots.md)).
Clock readings are forwarded too, since a restarted member has none of that peer's, and so had no agreed time. A carrier may hold one back, so it counts only towards the lower bound.

## Cost
Such a start takes some seconds more. It still waits for a peer of version 2, and for one whose newest block is over 1 MiB, uncertified and new to the member.

## Tests
`recovery.TestAnIntactMemberStartsAtOneEndOfACutLink`, and `e2e.TestScoresGoOnAfterRestartsAtTheEndsOfACutLink`, which was seen to fail.
