# L120: a recalled lock that ended early left a member free for a moment, though it held a proof

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of L112.

## How it showed
In an attack on the fix of [L112](L112-lock-without-its-proof.md), on a real node of five. A member on an empty disk was given its lock, and an honest peer's proof. Then came, in one burst, the votes to skip,
three prevotes for another block and its proposal. The member gave that block the fourth prevote in five runs of six. With one liar and a second lost disk, that is a fork that an honest witness had ruled out before.

## Cause
The lock ended on one prevote fewer whether or not the member had a proof, and was to be taken again from the proof at the next vote. But a proof that a peer has shown waits in the queue of consensus, behind whatever came first.

## Fix
The signer keeps the latest proof beside a recalled lock. If that lock ends early, the proof's lock takes its place in the same step, and ends only on a quorum (`lock.proved`).

## Tests
`TestARecalledLockThatEndsEarlyLeavesTheLockOfAProofThatWasShown` was seen to fail without the fix, for a lock of the proof's round and for a later one. With the fix, the burst moved the member in none of twenty runs.
The second block was not run to its decision.

## Cost
None.

## What was tried and failed
Marking a lock as proved only by the proof of its own round. By reading, a liar could then recall a later lock in its place.

## Attempts to break the fix
A hostile reading went through each order of a recalled lock, a shown proof and a later one, and found no moment without the lock. A proof that takes the place of a lock is ended by any later one at the next vote.
Sixteen random trials on five real members, with lost disks and a liar that kept back proofs, had no fork and no halt: see [L130](L130-a-lock-on-a-lost-block.md). They did not aim at the early end of a lock.
