# A third attack on the list of bounds

This went through [the list](../docs/reference/bounds.md), beginning with what pass 2 added. It found four bugs, so it is not the attack that finds nothing more.

## What was tried

| as | against | how | result |
| --- | --- | --- | --- |
| three members | a starting member's request for last votes | processes | 1,061 MiB: [R102](bugs/R102-three-liars-fill-a-starting-member.md) |
| three members | a hospital's question about restores, with a million names each | processes | 343 MiB, and it went on to report |
| a team, with one slow hospital | the totals of pending tallies | processes for the profile, and a test for the bound | [R100](bugs/R100-running-totals-outside-the-budget.md), and [R101](bugs/R101-a-long-queue-outside-the-budget.md), which is open |
| a member, or hospitals | the large room, after R42 and R50 | a test of one member's worker | [R103](bugs/R103-repeated-checks-keep-the-large-room.md) |
| a stranger | wide receipts, after R41 and R61 | loopback, in one process | [nothing](bugs/R61-wide-receipts-give-way-first.md#attempts-to-break-the-fix) |
| a member | proofs of a lock, and claims of a quorum | reading | nothing: each vote is validated, and only counted ones are kept |
| a member | clocks | reading | nothing: two readings for each peer |
| a member, a team | room for training jobs | reading | nothing: a vouch is kept only if it counts, and a team has one job at a time |
| a hospital | claims that a model keeps failing | reading | nothing: they share the limit of overruns |

The list named the room for jobs. It did not name restores, proofs of a lock, clocks, or the totals of ordinary tallies, and now does.

## What holds a member's memory under honest load

A member had reached 1,011 MiB under `desk-private-faults.json`, and 1,065 under `wide.json`. Neither was run again. These are profiles of smaller runs, with four members on three cores and stalled hospitals.

| MiB | 6 hospitals, proofs and noise, 207 tallies pending | 200 hospitals, neither, 29 pending |
| --- | --- | --- |
| live heap | 230, with 108 of compiled models, 56 for checking proofs and 8 of totals | 109, mostly buffers, and reports that were being checked |
| stacks | 10 | 21, for 2,100 goroutines |
| garbage that the collector allows | 253 | 267 |
| the program's file | 58 | 59 |
| resident at most, until then | 565 | 490 |

The first run passed, and reached 653 MiB. The second, with the fixes above, reached 595 and had nothing wrong or lost, but broke promises 7 and 20, which are about time.
It needed 290 CPU-seconds of three shared cores, and was not run again.

So about half is garbage, which is allowed until the heap has 832 MiB. The program and the database's cache bring that to about 955, and more once over 756 MiB is live.
The real desk had about as many compiled models again, totals seven times as large for its 40 hospitals, and eight threads that check. By arithmetic that reaches the ceiling, and so explains most of its 1,011.
Five times the hospitals would bring `wide.json` near the ceiling too. Its last 100 MiB are not explained: either more was live, or the collector fell behind on a full machine.

Neither figure breaks the guide, which asks for 2 GiB, and promises 1 GiB only against one party. The models and the garbage are bounded. The totals were not (R100), and the rest of a queue is not (R101).

## Long queues and large sets, in pass 3

A reading of what grows with a member's queue, and with a hospital's records, went with the work on [R101](bugs/R101-a-long-queue-outside-the-budget.md) and [R96](bugs/R96-millions-of-records.md).
It found more of each, which those files list: a slow peer's queue, a panel's copies, commitments, a review's view, packed features, and the maps with which sets are compared. It found no other bug.
It did not cover what the ledger's own view holds while it runs a block, the fetches that a member far behind has yet to make, or a proof's memory for each record. No panel of hundreds was run as processes.

## Pass 3: disks under each attack

This is not yet the attack that finds nothing more. It found [R160](bugs/R160-models-that-are-never-saved.md), [R161](bugs/R161-junk-keeps-honest-entries-out.md) and [R162](bugs/R162-large-entries-that-wait.md), which are fixed,
and [R163](bugs/R163-refused-entries-on-the-disk.md) and [R164](bugs/R164-a-parquet-reader-beside-a-heavy-model.md), which it left open.

Each line is one run of real nodes on four cores of a busy machine, with four members unless it says otherwise, and before those fixes. An honest team got 12 scores over five hospitals in 30 s, and then 12 more under the attack.
All were right. Growth is that of one member's folder and log, with the database's own log. Without an attack it was 2.1 to 2.5 MiB, or 3.3 among ten members.

| as | attack | a member's disk, MiB | members' memory, MiB | slowest score, s |
| --- | --- | --- | --- | --- |
| a stranger | held requests from 100 addresses, unread answers, junk on both ports, entries, models, made-up hashes | 2.6 | 445 | 3.9 |
| a team | 100 models race for its quota, again and again | 6.1, with its own 20 scores | 216 | 4.1 |
| a team | uploads that it never submits, and 5,000 bad models | **542**: R160 | 213 | 1.5 |
| a hospital | false reports, of 8 kB and of 8 MiB | 2.5, and 8 of scratch for a moment | 466 | 2.3 |
| a hospital | signs of life with 32 claims, as fast as they count | 2.9 | 181 | 2.8 |
| a hospital | the largest policies, one after another | **22**, of which the ledger kept 2.2 | 229 | 4.3 |
| three members of ten | junk as entries | **625**, in six minutes: R163 | 632 | **89**: R161 |

An honest hospital's disk grew by 7 KiB in every run, and by 19 with the team's 20 scores. It took at most 249 MiB with its sandboxes.

So "twice what honest work needs" does not hold beside so light a load. What the three attacks in bold can add has a bound, which does not follow the load: twice a team's quota of the largest models in a day,
a key's 16 MiB a day on the ledger, and consensus's last 500 blocks. The policies are within the second, and their refused copies are R163.

**A nearly full disk.** All four members had 3 MiB free of 32. Each that was asked told a team so, and to try again in 20 s, for a small model and for an upload. Four saved submissions were then scored, and every member gave all five receipts.

**What was newest.** These found nothing.
- *Tables on disk.* A team sent 19 models to a hospital's table of 60,000 by 2,000, and nearly the largest forest to another challenge. The hospital reached 787 MiB, delivered all 20, and its scratch files did not grow.
- *Totals and turns.* Three teams sent 59 models of 10,000 counts, whose totals do not fit their pool, while a hospital was dead and one member of four held every call open. A member was then killed and started again, and the hospital came back.
  All 59 were published, and the four that were compared were right. Members reached 824 to 919 MiB. A light score that was sent at that moment took 64 s, and needed the restarted member; what held it was not found out.
- *Refusals that take a poll.* The 5,000 bad models above delayed no score.

Not tried: tables with proofs, noise or training under attack, a liar that also proposes, hospitals or teams in league, and a run long enough for consensus to prune its blocks.

## Those two fixes attacked, in pass 3

A second reading, with runs on real nodes, found [S150](bugs/S150-a-few-teams-fill-a-wide-queue.md) and [R180](bugs/R180-shelves-take-the-reserve.md) in the fix of R101, and nothing in that of R96.
Their files say what was run. It did not cover a panel of hundreds as processes, a failing disk under a mapping, or a member with few descriptors.

## Pass 3: a second attempt on the fixes of R160 to R162

It broke none of the three, and each one's file says what was tried: lying proposers, an honest burst, and a reading of the mempool's locks. That reading found [R200](bugs/R200-a-removal-beside-an-offer.md), which is fixed.
A fix of [R163](bugs/R163-refused-entries-on-the-disk.md) was built and failed, and a run past the pruning of blocks showed that it can take twice the disk that was stated.
Not tried: more than 12 members, hundreds of hospitals, an organiser's made-up teams in a backlog, and a team at its limit of stored models on real members, which was only read.

## Pass 4: the last fixes of pass 3 attacked

X140, R200, R230, R231, P230, P231, S160, P210 and P211 were read again, and each one's file says what was run. None had brought a bug. Beside X140 lay [R240](bugs/R240-a-sample-that-takes-an-hour.md), which is fixed.

The fixes, costs and attempts in the files of the P, R and S bugs of passes 2 and 3 were then read for remainders that break a promise. Two were shown, and are open:
[P250](bugs/P250-a-sampled-proof-on-millions-of-records.md) and [P251](bugs/P251-slow-clocks-reach-a-newer-backup.md). These were judged by reading to break none:

| remainder | why |
| --- | --- |
| R44's mixture, and R180's backlog on a disk that is down to its reserve | Promise 283 is of what one party can do. |
| R96's reading beside a heavy model, and R230's widest files | The bounds state both, and only the operator brings them about. |
| R160's 45 largest models | The team must itself sign over twice its quota. |
| R80's batch that takes over a part | Large runs are said to give way, even past the stall time. |
| P191's slow machine | Promise 100 is for a run that keeps to its slot. |
| P93's challenge that is listed only later | The guide has the operator keep it listed. |
| S160's first ten stall times | The queue is full for a bounded time, and says when to try again. |

Not tried: new cases of S160, P210 or P230, and P251 on real nodes. Slow samples in CSV or `.npz` were tried later, and are [R250](bugs/R250-slow-samples-in-other-formats.md).
