# P142: a quorum that starts on empty folders takes that for a founding, and notes no restore

**Status:** open. With no older folder left, no program can tell it from a founding. If one comes later, its block could show the restore, and that is not built.

## How it showed
An attack on [P132](P132-a-kill-after-the-founding.md) found it, with stand-ins for the peers, and no liar. It has been so since [P60](P60-lost-folder-in-a-fork.md).
Three of four members lose their disks and start before the fourth, which the guide warns against. They begin the ledger anew. The fourth then shows a block of the old history, and they still deny a restore.
By reading, once a challenge is admitted again, a hospital with no memory spends its budget again. That breaks D13.

## Cause
A founding and the loss of every disk that answers look the same.

## Fix
None yet. [P141](P141-a-stamp-with-no-blocks.md) covers founders that start again, with no block, beside an older folder.

## Tests
`recovery.TestAQuorumOnEmptyFoldersHidesNoRestore`, marked, and seen to fail.

## Cost
None.

## What was tried and failed
Both were worked through, and not built.
- A member could note a restore whenever it is shown a decided block of another history. But a liar could keep such a block from one fork, and show it again after each new challenge. It needs a record of the forks that are known, as in the design in [P101](P101-a-member-misses-a-restore.md).
- A founding could need the operators' word, given once. That would mend the case with no older folder too, and changes how every consortium is first started.
