# L133: a lock on a lost block stays while any voter is away

**Status:** fixed in version 2

**Found by:** the work on the fix of L130.

## How it was closed
By [explicit recovery](../2027-01-08-explicit-recovery.md). It takes more than f lost disks, so the ledger stops and says so. Operators recover it without the absent voter, and a new generation has no locks.
Tests: `e2e.TestARestoreGoesOnThoughTheSurvivorHeardVotesForABlockThatIsLost`, `e2e.TestARecalledLockDoesNotStopALedgerThatNeedsTheMember`. The sections below are about version 1.

## How it showed
It is what the fix of [L130](L130-a-lock-on-a-lost-block.md) leaves. Of four real members, a survivor and two on empty disks are up, and decide nothing. It takes more than f lost disks at one moment, and nothing is lost by it.

## Cause
A lock on a block that nobody proposes ends only once every voter has said that it lacks the block. Starting the absent member, even on an empty folder, ends the wait. Nothing does if its key is lost too, or if it claims to hold the block.

## Fix
None was found. To those who are up, this looks just like a history in which the absent member has kept its disk and decided that block, and they must then sign no other.

## Tests
`consensus.TestAQuorumGoesOnWithoutALostBlockWhileAVoterIsAway` shows it, and is marked.

## Cost
None.

## What was tried and failed
By reading, the word of a quorum would end the wait. But among 3f+1 members, f liars and one lost disk could then end the lock of a decided block though an honest peer had recalled it. A fork is worse than a stop.

## Attempts to break the fix
There is no fix.

A second reading in pass 3 found that the argument holds for every number of members, and not only for 3f+1. The history in which the absent member has decided the block needs no liar.
Nor can the survivors' own records rule that history out. Those that lack the block are outside the first quorum that prevoted for it. That quorum may have precommitted it too, and its members have forgotten or are away.
