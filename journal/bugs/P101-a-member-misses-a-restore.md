# P101: a member that loses its disk beside a liar and an absent peer can miss a restore, or note one that never was

**Status:** fixed in version 2

**Found by:** the work on the fix of P60.

## How it was closed
By [explicit recovery](../2027-01-08-explicit-recovery.md). Only a quorum of operators can record a recovery. Members' notes are refused.
Tests: `ledger.TestOnlyAPlanMakesARestore`, `checkpoint.TestACertificateNeedsTheRecoveriesOfItsGeneration`. The sections below are about version 1.

## How it showed
[P60](P60-lost-folder-in-a-fork.md) noted it by reading, and a test bore both halves out. Among four members it takes three faults, where one is allowed. Member 0 has lost its disk, and member 1 lies.
- The liar denies a restore. Member 3 was away for it, and has not learnt of it yet, so only member 2 knows. A hospital with no memory then hears a quorum deny it, and spends a forgotten budget again.
- The liar says that it is on a copy too, while member 3 is out of reach. Member 0 notes a restore, and with the liar's word, hospitals with no memory retire their challenges until their operators add `report = true`.

## Cause
In the first case, member 2 could not prove what it knew. In the second, the member cannot tell its world from one in which it must do just that.

## Fix
The first case is fixed: members post their notes, and the ledger records what f+1 of them reach. A member that has caught up has that record, whatever its peers say.
If the liar and member 3 are both there before any such record is made, that is [P135](P135-a-liar-and-a-survivor-that-was-away.md).

For the second none is possible. Take a world with no liar. Members 0 and 1 have lost their disks, member 2 was behind, and member 3 is dead for good, with the last blocks. The ledger has forked, and only f members are dead,
so the hospitals must retire, and cannot wait. In the other world the liar does just what member 1 does here. Everybody hears the same in both for as long as member 3 is away, so the hospitals retire in both.
It is narrower than it was: unless the liar posts a note too, member 0 is let off once member 3 is back.

## Tests
`recovery.TestALiarAndALatePeerInventNoRestore`, marked, and seen to fail. For the first case, `recovery.TestAPeerThatLosesItsDiskOrFallsSilentTakesNothingBack`, and for the letting off, `recovery.TestAMemberThatIsAloneWithItsNoteIsLetOff`.

## Tests that changed
The marked test had both halves, with stand-ins that told of restores. It was seen to fail in both before the fix. The half "hide" is now the first step of the second test above, with the restore on the ledger.
The half "invent" has the same answers, and the liar now posts its note.

## Cost
See [the design](../2027-01-05-restores.md#cost).

## What was tried and failed
[P100](P100-too-few-rule-out-a-restore.md) and [P110](P110-a-second-restore-is-hidden.md) narrowed it from the hospital's side, and [P111](P111-a-member-judges-once.md) from the member's.

To take a false restore back once member 3 returns on its own folder was worked through, and not built. Hospitals that had asked meanwhile would stay retired. And member 3 may by then have been restored too,
or have left the lost history for a snapshot of the new one, so its word would undo a true restore with no liar at all. That is worse than a false one, which operators can overrule.

## Attempts to break the fix
On real nodes, a liar made a restore up in every answer, and posted over 140 notes. Others moved one by one, lost a disk, and were killed together. No restore was made up, and a true one was not widened.
The letting off could lose a true restore, which is [P210](P210-a-survivor-lets-a-member-off.md).
