# P135: a liar and a survivor that was away can hide a restore from every member

**Status:** fixed in version 2

**Found by:** an attempt to break the fix of P123.

## How it was closed
By [explicit recovery](../2027-01-08-explicit-recovery.md). The ledger goes on only by a plan that a quorum has signed, and every later certificate carries that plan, so no member can hide it.
Tests: `checkpoint.TestACertificateNeedsTheRecoveriesOfItsGeneration`, `e2e.TestASecondRestoreOfTheSameChallengesIsNotHidden`. The sections below are about version 1.

## How it showed
An attack on [P123](P123-a-slow-member-notes-later-challenges.md) found it, with stand-ins for the peers. It takes three faults among four. Members 0 and 2 go back to backups, and member 1 lies that it has no later block. Member 3 is on its own folder, but was away for those blocks.
- If member 3 is heard at the start, two folders seem original, and nobody notes a restore. That has been so since [P60](P60-lost-folder-in-a-fork.md).
- If it is late, and the backups are older than an earlier restore, it and the liar pass that one off for this. The note is then below the height from which the ledger went on. That came with P123.

By reading, a hospital with no memory then spends a forgotten budget again, as does one on a copy from between those heights. That breaks D13.

## Cause
Two original folders among four include one that signed the last block, but that one can be the liar's.

## Fix
The second case is fixed. A member drops its note for the record on [the ledger](../2027-01-05-restores.md) only if that reaches the note, which an earlier restore cannot.

For the first none is possible. Take a world with no fork, in which the ledger ends where member 3 left it. Member 0 has gone back to a backup, members 1 and 3 are honest, and member 2 is a liar that says that it is on a copy.
Members 0, 1 and 3, and a hospital with no memory, hear just what they hear in the case above. So a rule that notes the restore there lets one liar end challenges whenever any member has lost a disk or is being replaced.
Among 12 the same holds for three liars and three lost disks. That would be worse, since it takes no disaster.

## Tests
`recovery.TestALiarAndASurvivorThatWasAwayHideNoRestore`, marked, and seen to fail. Its second case, which was seen to fail before the fix, is now `recovery.TestALiarAndALateSurvivorPassNoEarlierRestoreOffAsThisOne`, with both restores on the ledger.

## Cost
None.

## What was tried and failed
To ask for f more originals would have a member that has lost its disk note a restore whenever one peer is dead, or says that it is on a copy.

## Attempts to break the fix
A second reading found no way around the fix of the second case. [The design](../2027-01-05-restores.md#a-second-reading-pass-3) says what was run.
