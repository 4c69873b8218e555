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
