# L104: a lock could outlast the proof that ends it, if that proof's round was skipped

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of L62.

## How it showed
In an attack on the skip rounds of [L62](L62-witness-away.md). A locked member got a quorum's prevotes for another block in a round that it had not reached, and then the votes of a skip round.
It went on prevoting for its earlier block. If another member is locked on the later one and the ledger needs both, no block is decided.

## Cause
CometBFT looks for the end of a lock only as a prevote arrives for a round that it has reached, and as it precommits in that round. A skip passes over both.

## Fix
Before each vote, a member whose lock is older than a proof that it holds takes the lock of that proof.

## Tests
`TestALockEndsOnAProofWhoseRoundIsSkipped` was seen to fail without this rule. It shows the prevote. The stop that follows was read, and not run.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
A reading of each order in which proofs, skips and a restart can come found no lock that is kept too long or ended too soon. The run of 22 members in [L111](L111-proof-that-does-not-count.md) had this rule, and did not stop.
