# A report waits for one sync at most

**The problem.** A report left only after five syncs in turn: one of the audit log, and two each for the folder's `seen` and for the witness, which were replaced by renaming. The floor is one.
A timer of 3 s covered all five and the queue behind other reports, so a hospital whose syncs took 1 s called itself stuck, and split a cell. Readiness probed only the data folder, though reports waited for the witness too.
And the audit log was the only place that had a report's seed, so a lost folder ended the audit ([Q8](bugs/Q8-a-lost-folder-ends-the-audit.md)).

**The audit log goes.** The report carries its own seed, sealed, with the places of its withdrawn records.

| option | why it lost |
| --- | --- |
| Derive the seed from the key, the records and a nonce in the report | It exposes just as much. But the audit also needs who had withdrawn then, and would have to try each start of a list whose order a restore can change. Sealing leaves every seed as fresh as before, on workers and in second attempts too. |
| Derive it with no nonce | A second report on a tally would repeat ciphertexts exactly if nobody had withdrawn meanwhile. |
| Keep the log too, unsynced | It would hold results in the clear only to say how many counts of a false report differ. |

**The two files are synced at once, as the task begins.** `seen` is one line within a sector, and is overwritten in place. The witness is a log with checksums.

The old order made sure that the witness was never ahead of a folder that had lost nothing. Without it, a loss of power could make a sound folder count as a copy, and after a recovery retire its challenges.
So each line of the witness says what the folder had synced before. Once both syncs are over, an unsynced line raises that. A snapshot then passes only if it is one write behind, and that line was lost with the power.
The start then takes the height and history from the witness's certificate, so a fork is still noticed.

| option | why it lost |
| --- | --- |
| Only begin the old writes early | Four syncs, and up to four more behind another block's, are not hidden by a small set's 30 ms of work. |
| In place, but in turn | It takes two. |
| At once, and any witness that is ahead shows a copy | In a rush, about one loss of power in twenty would make a false copy (estimated). |

Only one write's own time now counts as a hang.

**What it gains by itself.** 4 members and 8 hospitals on four cores of a busy machine, 80 ms apart, with 30 ms for every sync and a linear model a second. Old and new ran in turn, 25 scores each, all checked.

| | from proved to sent, s | median wait, s | slowest, s |
| --- | --- | --- | --- |
| five syncs in turn | 0.12, 0.16, 0.16 | 1.61, 1.58, 1.59 | 2.37, 2.25, 2.33 |
| one, as the task begins | 0.00, 0.00, 0.00 | 1.39, 1.53, 1.52 | 1.95, 2.30, 2.16 |

A sampled proof's coin hides the sync altogether. A report that takes less work than a sync waits for the rest of one, and for any that was under way for an earlier block.
The witness is begun again at a node's start and at each MiB, which takes five syncs in turn.
