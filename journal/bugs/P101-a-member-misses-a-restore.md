# P101: a member that loses its disk beside a liar and an absent peer can miss a restore, or note one that never was

**Status:** open. It is narrowed by [P111](P111-a-member-judges-once.md), and by [P120](P120-a-running-member-never-learns.md). With the present messages no rule can mend the two cases of its test, but signed notes could mend the first, and have not been tried.

## How it showed
[P60](P60-lost-folder-in-a-fork.md) noted it by reading, and a test bore both halves out. Among four members it takes three faults, where one is allowed. Member 0 has lost its disk, and member 1 lies.
- The liar denies a restore. Member 3 was away for it, and has not learnt of it yet, so only member 2 knows. A hospital with no memory then hears a quorum deny it, and spends a forgotten budget again.
- The liar says that it is on a copy too, while member 3 is out of reach. Member 0 notes a restore, and with the liar's word, hospitals with no memory retire their challenges until their operators add `report = true`.

## Cause
The member cannot tell either case from one in which it must do just that.

## Fix
P111 has a member ask on, so a peer that knows and is merely late no longer hides a restore. For these two cases none is possible while a member can give only its own word.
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

P111 did not cover a second restore that names no new challenge: [P121](P121-a-second-restore-of-the-same-challenges.md).

## A second reading of the argument
**The first case is not impossible to mend.** The two worlds sound alike only because member 2 cannot prove what it says. Member 0 noted the restore too, and its key outlasts its disk.
If members signed their notes and kept each other's, member 2 could show f+1 signatures, which no liar can. The same holds if f+1 members put the restore on the ledger.
What would be left is a disk that is lost before its note has been passed on. That needs a new message, bounds on a liar's notes, and a rule for the keys of former members. It is a fix left to try.

The argument for the second case holds for as long as member 3 is away, and signatures do not change it. That a false restore is not taken back afterwards is a choice, for the reasons above.

## A design, not built
The ledger is the simpler place. A member that suspects a restore posts an entry that says so. Once f+1 have, the rules record the height and the challenges of that block, and a hospital reads them with a state proof.
A lost disk then forgets nothing, and there is one note, so the first case and [P134](P134-notes-that-differ.md) end. The file, the call, `since` and all the later questions go. The pitfalls:
- A member that suspects must stay a copy to its peers, and give hospitals no read index, until the record is made. Otherwise those that start later suspect nothing, f+1 are never reached, and a hospital reads that there was none.
- If f or fewer ever suspect, they must be let off, by a quorum's denial on the ledger. A liar and a late survivor can be part of that quorum, and f dead members must not hold it up.
- An entry must name a recent block, and lapse. Otherwise liars' entries wait for years for one honest mistake, and can be replayed in another history. Those of former members must not count.
- A restore from older backups loses the record of an earlier one, so the new record must stand for both. A survivor of the lost history must not post it into the new.
- It mends neither the second case nor the first of [P135](P135-a-liar-and-a-survivor-that-was-away.md), and it changes the rules and the golden ledger.

Signed notes leave the rules alone, but add to the mechanism: honest notes differ, so f+1 signatures on one need a round of agreement first.
