# L210: members that have forked by one block wait for good for the history that they left

**Status:** fixed in version 2

**Found by:** an attempt to break the fix of L202.

## How it was closed
By [explicit recovery](../2027-01-08-explicit-recovery.md). Restored members decide no block before a recovery, and after one a block of the old generation proves nothing. The halt is left only to more than f snapshots that pass for originals ([P80](P80-snapshots.md)).
Tests: `consensus.TestAGenerationBeginsAfterItsBaseAndCountsNoEarlierVote`, `e2e.TestARecoveryFromNothingStopsTheSurvivorAndRetiresTheRecords`. The sections below are about version 1.

## How it showed
On real nodes of four, with no liar, in two runs of three. Three members were killed just after a score, and their folders copied. After another score they went back to those copies while the fourth was down,
which the guide warns against. When the fourth started, no member answered any more. The one whose log was read said `a member sent a block that is not the ledger's`, ten times a second.
That breaks the guide's word that a new history goes on, and that a member which waits logs `no member gives the ledger`. With the three on empty folders, the ledger scored again in both runs.

An earlier form of `e2e.TestARestoreReachesANewerBackupThatStartsLate` had met the same halt: see [L202](L202-a-fork-while-catching-up.md).

## Cause
A block was due when the backups were taken, so the three decided it anew at once. A block has the time of the votes for the one before it, and those were in the backups.
A member tells a history that it has left only by time, so it believed the fourth's newest block, and signed nothing up to it. It can never run that history.

This is older than the fix of L202, which adds only a lost history that is one or two blocks longer, with no restart. By reading, a liar that has kept such a block can bring the same halt about.

## Fix
None. The guide now names the line in the log, and the way out.

## Tests
`recovery.TestAForkOfOneBlockIsNotStoppedByTheHistoryThatItLeft`, marked, and seen to fail. It gives the proof alone, so a fix that fetches blocks must give its peer those too.

## Cost
None.

## What was tried and failed
Both were worked through, and not built.
- To drop the proof when a peer sends a decided block with another parent. That need not be the proved history, so a liar with a third one could make members fork from a true survivor.
- To check the whole chain up to the proved block, and then sign again. That takes back a signer's silence, which every rule for a restore relies on, and a liar need only keep the chain back.
