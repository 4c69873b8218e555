# An archive for closed challenges, and what still grows with the ledger's age

> **Superseded in part.** A lost disk's state is now [copied in order](2027-01-04-snapshots.md).

**The problem.** A year at a deadline's rate is 1.8 million scores: terabytes of evidence, in one file for each score, on the SSD that
consensus syncs to. And we had claimed that a start does not grow with the ledger's age without ever trying an old ledger.

## The archive

| choice | we took | we left, and why |
| --- | --- | --- |
| finding a blob | The ledger gives a tally's challenge and number, and those name its volume: one file for 256 numbers. | An index beside the volumes must be kept in step with them through crashes. It would also be read on every miss, so a hung mount would stop scoring. |
| a volume's format | The packs' own frames, and then a table under a hash. | In zip, finding where a blob starts takes one more read for each. A second Pebble database stops the process when its disk fails. |
| mending | Fetched blobs go to the data folder as always, and the next move rewrites the volume with them. | Appending to a volume is a second way to write, with its own crashes. The price is that one bad blob rewrites up to 256 tallies. |
| checking | Sync, drop the kernel's cached pages, and hash every blob again, before the rename. | Without dropping them the check reads our own memory. It still cannot see through the storage's own cache. |
| a missing folder | The node makes its own subfolder, but never the folder that it was given. | If it made both, storage that is not mounted would fill the root disk. An empty mount point still can. |

These were weighed and not built both ways. The first version skipped a pack that was being read at the moment of deletion. But a start reads the newest
packs just when the first move runs, and each skip would cost another rewrite of the volume, so a move now waits up to ten seconds for such packs.

Models stay in the data folder, one file each, since one model can be entered in several challenges. So do rounds of training, blocks and the state.

## A start, and a lost disk

`make bench-age` runs the real rules on scores over 40 hospitals, with made-up reports, and hands the ledger to four real members.
100,000 scores take 52 to 77 s to make. After each lost disk the test pauses another member, and needs a new block, so the vote is real.
All four members shared four cores of a machine with a load of 90 to 200. These are all the runs on its disk:

| scores | database, MiB | a start, s | lost disk: state restored, s | votes and answers, s | peak meanwhile, MiB |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 9 | 1.0, 1.0, 1.0 | 0.2, 0.2 | 2.7, 2.8 | 211, 194 |
| 10,000 | 94 | 1.0, 1.0, 1.0 | 1.2, 1.4 | 20.2, 22.0 | 266, 246 |
| 100,000 | 800 | 0.5, 0.5, 0.9 | 21.6, 19.9 | 38.5, 38.4 | 326, 331 |

**A start does not grow. The return from a lost disk does, which misses the aim.** Fetching blobs stops growing at 5,000 scores, as designed. But the
state is restored whole, at about 0.2 ms a score, which would be six minutes or more for 1.8 million. After a start the database is also read through once,
in the background, and `/health/whole` waits for that.

The figures flatter the blobs, which are a few bytes each here. Real ones for 5,000 scores are 4 to 10 GB, so on a link of 1 Gbit/s they would take longer than
the state of 100,000 scores. Only the newest 5,000 scores have blobs at all, the files were in the page cache, and there are far fewer blocks than a real ledger would have.

**Our wrong guess** was that the receiver is the limit, since it updates the tree for every 512 records. One update for 32,768 records cut its CPU
from 11.3 s to 6.4 s. But with the folders in memory, the restore went from 21.3 and 17.6 s to 24.4 and 22.3 s, and the peak from about 330 to 700 MiB. The sender
needs 12.2 CPU-s, on one goroutine, to prove 310,180 records in 276 MiB, and it now also stood still during each update. That version is in the history, and was taken out again.

Proving parts on several cores might halve the time, and would leave it growing. To stop the growth, a member must vote with only the live part of the state, and
fetch finished tallies later. The rules can read any old tally, to refuse a repeated submission for one, so that is a change to the ledger's design.

## Not done

`make vulncheck` runs govulncheck. Its database could not be reached from where we work, so **it has never given a result**.
