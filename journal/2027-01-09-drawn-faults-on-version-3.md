# Drawn faults on version 3

## The problem
The saved fault workloads had not run on version 3. In their first run, at 1ed3935f, 21 held, 7 failed, and 2 were not reached.
That was two at a time, on eight cores that other work also used. How busy those were is not recorded. No fresh seed was run.

These held: 1017353016, 109, 1147650428, 122137497, 1285441611, 13, 1532653565, 1582013114, 16, 17, 176068762, 18, 19, 1913031806, 2182352220, 2204918485, 2216913147, 25223875, 3409677022, 4038316208 and 483821205.

## The other nine
Each then ran once, by itself on five cores, at 15b55603. 630471701 ran at 993d665a, which has its fix. No workload, limit or seed was changed.
**Six held and three failed. No run had a wrong score, and none lost one.**

The last column has the CPU seconds of the run, those of all work on its cores, and those that the cores had, from set-up to verdict.

| workload | members | first run | second run | CPU: own, all, available |
| --- | --- | --- | --- | --- |
| 3625771877 | 7 | a job unfinished | held | 208, 277, 368 |
| 664904609 | 7 | promise 20, 3 pending | held, with 5 s to spare | 382, 402, 632 |
| 3859658402 | 12 | promises 20 and 26, 12 pending, after a recovery | held, with no recovery | 369, 376, 445 |
| 761275014 | 12 | not reached | held, with a recovery | 291, 297, 361 |
| 630471701 | 12 | the ledger stopped for good: 54 pending, 19 "lost" | held | 351, 354, 421 |
| 925411982 | 22 | not reached | held | 647, 656, 714 |
| 3580541801 | 22 | promises 7 and 20, 47 pending, 4 "lost" | **failed:** promises 7 and 20, 41 pending | 926, 1,128, 1,158 |
| 3906401151 | 22 | promises 7 and 20, 32 pending, a job unfinished | **failed:** promises 7, 20 and 26, 7 pending | 734, 741, 772 |
| 693371810 | 22 | a job unfinished | **failed:** promise 20, 53 pending, a job unfinished | 1,086, 1,194, 1,239 |

## Two faults of the benchmark
- **The four "lost" scores** had been shown at their seal, and were published seconds after the read-back, in all 22 folders ([F700](bugs/F700-a-sealed-score-counted-as-lost.md)). The first guess, that they were first shown after the read-back, was wrong.
- **The ledger that stopped** had a former liar that believed its own false votes ([F701](bugs/F701-a-liar-believes-its-own-lies.md)). Its 19 count as lost because a stopped ledger cannot be read back. Its folders were not searched for them.

The first changes a judge, and the second a liar. Neither has had an independent reader.

## The three that still fail
Their cores were 96 to 97% busy over the whole run, mostly with the run itself. In each, more than f members were without a vote at once, so the ledger stopped until a recovery, as it must ([K15](bugs/K15-disks-lost-one-after-another.md)).
The queue then outlasted the minute ([F494](bugs/F494-a-long-queue-outlasts-the-minute.md)).

| workload | from the logs |
| --- | --- |
| 3580541801 | Seven members were rolled back before an eighth had healed. Operators signed at 67 s, the eight took 6 to 11 s to fetch their blobs, and members were up at 89 s. Blocks then came 3 to 18 s apart |
| 3906401151 | Ten members lost their disks within 5 s, and three more at 35 s. Operators signed at 55 s. The checker counts from 32.6 s, since it [takes a disk for healed](2027-01-08-why-drawn-runs-failed.md) after a second in which all are up |
| 693371810 | Kills took up to 19.5 s, so faults that are drawn to end at 53.5 s went on until 89 s. A kill waits for the meter's look at the machine, which [X1120](bugs/X1120-kills-that-queued-for-the-meter.md) shortened and did not bound. That the time went there is an inference |

## Version 2 on the same five cores
Version 2 held 3580541801 [on 32 cores](2027-01-09-drawn-faults-on-version-2.md). Its own benchmark lacks X1120's fix, so it does not play quite the same faults.
A test suite shared the cores in a first try, and kills took up to 61 s, so each was tried again after that.

| workload | version 2, beside the suite | version 2, after it | CPU: own, all, available |
| --- | --- | --- | --- |
| 3580541801 | failed: 21 pending | failed: promise 7, with all scored and no recovery | 545, 576, 599 |
| 693371810 | no verdict: a port was in use | failed: promise 7 and a job unfinished, with all scored after a recovery | 766, 826, 860 |
| 3906401151 | failed: promises 7 and 20, 38 pending, and 8 "lost" as in F700, all of which its ledger published | no verdict: a port was in use | |

Version 2 fails too, but it left less pending. Other work had taken 18% of the busy time in version 3's run of 3580541801, so that ran a third time, at 993d665a, to compare.
It **failed** promise 20 with one submission, which was published just past the limit after a recovery. Its CPU seconds were 655, 744 and 758. A score cost 8.0 s of CPU, against 6.4 s in version 2's run, which had no recovery.

So the cores were full, and version 2 fails two of the three on them. It is **not shown that version 3 holds these three on enough cores, nor that it is as quick as version 2.** That run is still to be made.

## What the first run's logs show
- **664904609** sends eight models of 9 MiB, which take 60.4 s on a hospital's 10 Mbit/s. One hospital is rolled back until 40.5 s, which leaves 66 s for all that it still lacks. It was ready only at 51 s, and the last eight seals came about 8 s apart. So this workload can fail whenever that start is slow.
- **3625771877 and 693371810** broke no promise. Their jobs were ending a round every 2 to 6 s, with one of 14 s in the first, when the clock stopped. Each round had queued behind the submissions until then.
- **3859658402** had four disks unhealed at once, and so a recovery. Blocks then came up to 8 s apart.
- **The minute from recovery to "member is up"** in 3580541801 was mostly 36 to 49 s in which eight members fetched their blobs. It took 20 s in the second run.
  The eight finished within a second of each other, which suggested that they waited for one event. Stacks from 3906401151 show none: members were fetching, checking and storing. Why it took 49 s is not shown.
