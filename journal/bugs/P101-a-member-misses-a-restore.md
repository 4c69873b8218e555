# P101: a member that loses its disk beside a liar and an absent peer can miss a restore, or note one that never was

**Status:** open. It is narrowed by [P111](P111-a-member-judges-once.md), and no rule that answers hospitals with f members dead or lying can mend the two cases of its test.

## How it showed
[P60](P60-lost-folder-in-a-fork.md) noted it by reading, and a test bore both halves out. Among four members it takes three faults, where one is allowed. Member 0 has lost its disk, and member 1 lies.
- The liar denies a restore. Member 3 was away for it, and has not learnt of it yet, so only member 2 knows. A hospital with no memory then hears a quorum deny it, and spends a forgotten budget again.
- The liar says that it is on a copy too, while member 3 is out of reach. Member 0 notes a restore, and with the liar's word, hospitals with no memory retire their challenges until their operators add `report = true`.

## Cause
The member cannot tell either case from one in which it must do just that.

## Fix
P111 has a member ask on, so a peer that knows and is merely late no longer hides a restore. For these two cases none is possible.
- Take a world with no restore, in which member 2 is the liar and makes one up. Member 0 and the hospitals hear the same from everybody, for ever. To believe member 2, or to stay unsure, would let one liar
  end challenges, or stop every new hospital, whenever any member had lost a disk.
- Take a world with no liar. Members 0 and 1 have lost their disks, member 2 was behind, and member 3 is dead for good, with the last blocks. Member 0 and the hospitals hear the same for as long as member 3 is away.
  There the ledger has forked, so the hospitals must retire, or wait with only f members dead.

## Tests
`recovery.TestALiarAndALatePeerNeitherHideNorInventARestore`, marked, and seen to fail in both halves.

## Cost
None.

## What was tried and failed
[P100](P100-too-few-rule-out-a-restore.md) and [P110](P110-a-second-restore-is-hidden.md) narrow it from the hospital's side, and P111 from the member's.

To take a false restore back once member 3 returns on its own folder was worked through, and not built. Hospitals that had asked meanwhile would stay retired. And member 3 may by then have been restored too,
or have left the lost history for a snapshot of the new one, so its word would undo a true restore with no liar at all. That is worse than a false one, which operators can overrule.

By reading, P111 does not cover a second restore that names no new challenge, since only its height tells it from the first. That matters only to a hospital on a copy from between the two. To number the restores might mend it, and was not tried.
