# P101: a member that loses its disk beside a liar and an absent peer can miss a restore, or note one that never was

**Status:** open. A member judges once, at its start, by the peers that answer within about 3 s.

## How it showed
[P60](P60-lost-folder-in-a-fork.md) noted it by reading, and a test bore both halves out. Among four members it takes three faults at once, where one is allowed; but they need not last.
- The liar denies a restore, and only one other peer tells of it. The member then knows of none until its next start. Since [P100](P100-too-few-rule-out-a-restore.md), a hospital is misled only once a
  quorum denies the restore, so a second honest member must have missed it too. A hospital with no memory then spends a forgotten budget again.
- The liar says that it is on a copy too. The member notes a restore, and with the liar's word, hospitals with no memory retire their challenges until their operators add `report = true`.

## Cause
Of a bare quorum's answers, the member cannot tell which is the lie. It cannot wait for the last peer, which may be dead while the ledger needs this member.

## Fix
None. To start the member again while its peers are up cures the first half.

## Tests
`recovery.TestALiarAndALatePeerNeitherHideNorInventARestore`, marked, and seen to fail in both halves.

## Cost
None.

## What was tried and failed
P100 narrows it from the hospital's side. A member could go on asking after its start, and tell peers and hospitals meanwhile that it does not know. That needs a third kind of answer, kept across restarts, and was not built.
