# L142: a block that every voter had said was lost can come back, and fork the ledger

**Status:** fixed in version 2

**Found by:** an independent attempt to break the fix of L130.

## How it was closed
By [explicit recovery](../2027-01-08-explicit-recovery.md). A member that has lost its disk never votes at that height again in that generation, and no lock is given up. After a recovery the liar's block counts nowhere.
Tests: `consensus.TestAGenerationBeginsAfterItsBaseAndCountsNoEarlierVote`, `recovery.TestTheModelKeepsItsPromisesInEveryOrder`. The sections below are about version 1.

## How it showed
In an attack on the fix of [L130](L130-a-lock-on-a-lost-block.md), on real nodes of four. A liar and two members precommit a block, and those two lose their disks. The survivor has heard the prevotes, and shows them.
The liar says that it lacks the block, and the two give up their locks. It then gives the survivor the block and its votes, and decides a second one with the two.

Beside f liars it takes more than f lost disks at one moment: two of four, or six of twelve. By reading, a network that holds the block back until the members are restored can do what the liar does.

## Cause
The fix of L130 brought this: with the locks kept, the same script decides no second block. The same faults could fork the ledger before, but only if no survivor that had heard the votes was in reach ([L102](L102-liars-and-an-absent-witness.md)).

## Fix
None is possible that keeps L130 fixed. Until the second block is decided, the two get just the messages that they get in L130, where nobody lies, no disk has the block, and they must go on.

That fix is kept, since the old bug was worse. It took no liar, and stopped the whole ledger for good, with no way out in the guide.

## Tests
`consensus.TestALiarThatKeepsBackALostBlockDoesNotForkTheLedger` shows it, and is marked. It was seen to pass with the call that ends the locks taken out.

## Cost
None.

## What was tried and failed
By reading, a member could refuse a block for good once every voter has said that it is lost. That would spare only the survivor: the liar still holds a quorum's votes for that block, and any endorsements that were signed before the disks were lost.

## Attempts to break the fix
There is no fix.

A second reading in pass 3 looked for a rule with neither the halt nor the fork, by argument alone, and found none. Whatever goes on in L130 decides a second block here, at a height for which the liar holds a quorum's votes.

- **Waiting until operators give up the block by name.** They would see what their members see: every voter says that it lacks the block. They would give it up in both histories, and the liar would show it afterwards.
  So the fork stays, and the guide's present steps would no longer bring the ledger back.
- **Ending a lock only once every voter has stored a promise never to decide that block.** That would stop the marked test's script. But a block that comes late can be decided by one member after another has promised, and
  the ledger then stops with nobody lying. And any member that later starts on an old or empty disk has no promise, and takes the block from the liar.
