# P142: a quorum that starts on empty folders takes that for a founding, and notes no restore

**Status:** fixed in version 2

**Found by:** an attempt to break the fix of P132.

## How it was closed
By [explicit recovery](../2027-01-08-explicit-recovery.md). Founding is the command `member found`. Empty folders only wait, and a recovery from nothing counts as one for hospitals.
Tests: `e2e.TestARecoveryFromNothingStopsTheSurvivorAndRetiresTheRecords`. The sections below are about version 1.

## How it showed
An attack on [P132](P132-a-kill-after-the-founding.md) found it, with stand-ins for the peers, and no liar. It has been so since [P60](P60-lost-folder-in-a-fork.md).
Three of four members lose their disks and start before the fourth, which the guide warns against. They begin the ledger anew. The fourth then shows a block of the old history, and they still deny a restore.
By reading, once a challenge is admitted again, a hospital with no memory spends its budget again. That breaks D13.

## Cause
A founding and the loss of every disk that answers look the same.

## Fix
None. With no older folder, every node has the very files and messages that it had at the true founding, so only a person can tell the two apart.
[P141](P141-a-stamp-with-no-blocks.md) covers founders that start again, with no block, beside an older folder.

## Tests
`recovery.TestAQuorumOnEmptyFoldersHidesNoRestore`, marked, and seen to fail.

## Cost
None.

## What was tried and failed
All were worked through, and not built.
- A member could note a restore whenever it is shown a decided block of another history. But a liar could keep such a block from one fork, and show it again after each new challenge.
  With restores on [the ledger](../2027-01-05-restores.md), that could be bounded to a ledger that has recorded none. It needs running members to ask for such blocks, and covers only a folder that comes before the hospitals do.
- A founding could need the operators' word, given once. That would mend the case with no older folder too, and changes how every consortium is first started.
- `member init` could give that word, by a file in the data folder that the first start uses up. But operators may name another folder after `init`, or mount a disk on it.
  Their founding would then pass for a restore, and every hospital would retire its first challenges. Nor can the file lie beside the settings, where a service may not write.
- Each founding could have a fresh id. A hospital with no memory has no earlier id to hold it against, since its trust file is made before the founding.
- A founding long after the trust file's date could count as a restore. Honest founders can be as late, and a disaster as early.
