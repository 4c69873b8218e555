# F270: a restart at one end of a cut link stops the ledger

**Status:** open. A member that restarts waits until it can reach a quorum directly, so mend a cut link or start the absent member.

**Found by:** an independent attempt to break the fix of M5.

## How it showed
Of four members one was down, and two were cut from each other. Scores came until one of those two restarted, and again 6 s after the link was mended. Nothing was lost or wrong.

## Cause
A start needs a quorum's last votes, and asks for them over direct links. Only gossip is forwarded.

## Fix
None yet. To go on after a wait would let a timer decide how many peers may show a member its forgotten votes ([P80](P80-snapshots.md)). Those answers should be forwarded too.

## Tests
`recovery.TestAnIntactMemberStartsAtOneEndOfACutLink`, marked.
