# A third whole run of the outside check

## The problem

Since [the last whole run](2027-01-09-outside-second-whole-run.md), the fixes for P1200, P1280 and [P1281](bugs/P1281-lost-words-blame-the-honest.md) have changed what members take after a recovery.
An honest entry that lacked its generation would now be refused for ever. Three of that run's failures were also put down to a slow disk.

## The run

All 194 scenarios ran once on fbc14d93, with the fresh seed 975570, 22 at a time on 32 cores, with their folders on disk. That took 28 minutes.
**Of them, 193 held and one did not.** In 10,855 scores no count was wrong, and nothing was lost or leaked. Every scenario with a recovery held.

The cores were idle half of the time, and the host took under 1%. One build and a few tests ran beside it, at the lowest priority.

| scenario | what was seen | whose fault | cause |
| --- | --- | --- | --- |
| *a-loss-in-every-cell* | **7.** Five revocations left no cohort, though a sum over the other ten was safe | the product's: [S1220](bugs/S1220-patches-that-no-score-used.md), open | The third revocation made a patch of seats 0, 2, 5, 6 and 13, and the fourth one of 1, 2, 5, 7, 9 and 13. No score used either, and the fifth got none. That was read from the kept blocks, by running them again |
| the same | **SELF.** One of the run's 184 doctored histories was not caught | follows from the first | A doctored history must have more breaches than the true one, which had this one already |

So S1220 has now shown with both seeds of the last two whole runs. *stale-requests* held, but [X1221](bugs/X1221-an-approval-outlives-a-stop.md) is a race and stays open.
*wide-networks*, *sick-hospitals*, *survivor-hiccups* and *most-disks-very-old* held too. The three scenarios that run only when they are named did not run, so promises 80 and 309 were not tried.

## The judge

An independent reading found the check of 14 in fbc14d93 stricter than before. A score with no excused hospital is judged as it was, and one with any is no longer passed over.
The check cannot see cells. So beside one excused hospital it allows any K to 2K − 1 to be absent, whether or not they are its cell.
