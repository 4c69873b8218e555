# P135: a liar and a survivor that was away can hide a restore from every member

**Status:** open. No rule mends the first case of its test without letting one liar make a restore up. The second goes if P123's rule does, which a restore on the ledger would allow: see [P101](P101-a-member-misses-a-restore.md).

## How it showed
An attack on [P123](P123-a-slow-member-notes-later-challenges.md) found it, with stand-ins for the peers. It takes three faults among four. Members 0 and 2 go back to backups, and member 1 lies that it has no later block. Member 3 is on its own folder, but was away for those blocks.
- If member 3 is heard at the start, two folders seem original, and nobody notes a restore. That has been so since [P60](P60-lost-folder-in-a-fork.md).
- If it is late, and the backups are older than an earlier restore, it and the liar pass that one off for this. The note is then below the height from which the ledger went on. That came with P123.

By reading, a hospital with no memory then spends a forgotten budget again, as does one on a copy from between those heights. That breaks D13.

## Cause
Two original folders among four include one that signed the last block, but that one can be the liar's.

## Fix
None. To ask for f more originals would have a member that has lost its disk note a restore whenever one peer is dead, or says that it is on a copy. One liar could then end challenges at every replacement.

## Tests
`recovery.TestALiarAndASurvivorThatWasAwayHideNoRestore`, marked, and seen to fail in both cases.

## Cost
None.

## What was tried and failed
To undo P123 was weighed. It would end only the second case, whose faults are enough for the first, and would bring back a bug that needs no liar.
To require that the peers' note reach the height at which the member caught up would undo P123 too, since a slow member's is always greater.
