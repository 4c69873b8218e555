# Where the rush's time goes

## The question for many machines

Every published rush had no withdrawals, no final, and disks that sync at once. `rush-template.json` has all three, and its peak needs about 100 cores, so one machine cannot show it.
On the rush's 24 machines: what does a team wait with version 3, in which phases, and for whom? And where has that moved once version 3's extra waits are gone?
And do the fewer syncs and the longer patience keep every promise at that size, while nodes fail and lie?

## Method

One run of `rush-template.json`, seed 711001, at `0e21af06`, which is version 3 with log lines for milestones. The 24 machines were all Zen 5 with IFMA, in three sites 80 ms apart, and each sync was held for 10 ms.
It ran under the profiler, which costs some CPU. All 4,796 scores were compared with the clear and were right, and no promise broke.
`tools/phases` made the tables. Machines' clocks agree only within some tens of milliseconds.

## Version 3

| | measured | the limit | over it |
| --- | --- | --- | --- |
| a typical wait, s | 3.33 | 0.85 | 3.9 times |
| the slowest 1%, s | 8.39 | about 1.2 | 7 times |
| reads' p99, ms | 685 | 160, for a round trip to a member and its poll of a quorum | 4.3 times |
| CPU for a score, s | 6.11 | about 1.05, for the curve arithmetic of 40 provers and 12 checkers | 5.8 times |

The limit on a wait is counted along today's protocol. It has 15 hops of 40 ms: the model, its announcement, the commitment, three for a block, the coin, the report, the vouch, three for a block, the noise's coin, the shares and the receipt.
It has seven syncs: the model, two in each block, the reports and the shares. And it has 0.18 s of computing in turn: the largest hospital's 0.15, and the checks of a member and the team. A forest takes that hospital about 0.35 s more.

The same rush without withdrawals, a final or slow disks had 1.44 and 2.80 s. We had guessed at 3 and 4.5 for this one, so the tail is twice as bad as we thought.

### Phases

Seconds since a score was due, until half, 90% and all of the 40 hospitals or 12 members had got so far. A typical score is the mean of the middle tenth.

| milestone | typical: half | 90% | last | slowest 1%: half | 90% | last | what came before it |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a hospital begins | 0.30 | 0.31 | 0.32 | 0.51 | 0.57 | 0.72 | upload, admission, a sync, the announcement |
| has committed | 0.32 | 0.35 | 0.40 | 0.56 | 0.75 | 1.36 | computing |
| has its coin | 0.99 | 1.01 | 1.02 | 1.74 | 1.90 | 2.23 | **waiting for a block** |
| has proved | 1.06 | 1.11 | 1.18 | 1.93 | 2.25 | 3.17 | computing |
| sends its report | 1.85 | 2.28 | 2.56 | 2.83 | 3.90 | 6.73 | **waiting for its memo's block,** and its disk |
| a member has vouched for all | 2.72 | 2.76 | 2.82 | 7.54 | 8.16 | 9.09 | the last report, fragments, checks, a sync |
| sees the seal | 3.20 | 3.22 | 3.24 | 8.53 | 8.61 | 9.34 | **waiting for a block** |
| has shared | 3.25 | 3.27 | 3.29 | 8.62 | 8.73 | 9.66 | the noise's coin |
| has decrypted | 3.32 | 3.34 | 3.36 | 8.72 | 8.87 | 9.80 | the others' shares |
| the team has checked its receipt | | | 3.33 | | | 8.81 | |

### What the machines did

| share of the time | computing | kernel, mostly sending | taken by the host | idle | a sync under way |
| --- | --- | --- | --- | --- | --- |
| members, the whole rush | 22% to 31% | 15% to 19% | 2% to 15% | 47% to 59% | 40% |
| hospitals, the whole rush | 13% to 19% | 3% to 7% | 1% to 10% | 63% to 81% | 6% |
| hospitals, the last minute | 26% to 46% | 6% to 13% | 0% to 18% | 24% to 67% | 6% |

Of a typical hospital's 1.55 s from its beginning until it sends, it computes for 0.09, waits 0.67 for its coin, and 0.79 for its memo and its disk.
A member's vouch takes 0.43 s to be ordered, where three hops take 0.12. Blocks follow each other at 0.26 s, so an entry first waits for the one under way.

### Why the last ones were last

- **The long tail is the memo.** No hospital is last to send in over 6% of typical scores, so it is neither size nor machine. Each waits for its own entry, and the score for the unluckiest of 40. In the slowest 1% that takes 2.8 s from 90% to the last.
- **The slowest scores are not the heaviest.** 70% of them are linear models and small networks. They fall in the last minutes, when one machine with five hospitals lost 18% to its host. Its hospitals were last to send in over half of them.
- **One member is nearly always last,** since the host took 46% of its machine in the last minute. Nobody waits for it, as nine are enough.

### What followed from that

Machines mostly waited, so coordination comes first: the memo's block, then the syncs in a block, then the wait for the block under way. Cheaper proofs can take at most 0.2 s off a typical wait on these machines.
They matter for the peak, for older processors, and for scores a second.

## Without the memo's block, and with three syncs in a block

The same workload and seed at `3f861362`. **The machines were not the same:** this time all were Zen 4, on which the fastest evaluator takes 1.5 times as long, and their host took more of them. All 4,796 scores were right, and no promise broke.

| p50; p99, s | 3.3 a second | 5.3 | 7.1 | 11.7, the last minute | the whole rush |
| --- | --- | --- | --- | --- | --- |
| version 3, on Zen 5 | 3.20; 4.04 | 3.23; 4.23 | 3.31; 5.78 | 6.61; 9.15 | 3.33; 8.39 |
| `3f861362`, on Zen 4 | 1.67; 6.81 | 1.75; 3.12 | 2.13; 3.48 | **22.6; 32.8** | 1.94; **31.8** |

The limit on these machines is about 0.95 s, so a typical wait is twice that. The p99 of 6.81 in the first phase was not looked into.

| milestone | typical: half | 90% | last | slowest 1%: half | 90% | last |
| --- | --- | --- | --- | --- | --- | --- |
| a hospital begins | 0.29 | 0.30 | 0.32 | 12.1 | 22.3 | 27.6 |
| has committed | 0.32 | 0.39 | 0.50 | 12.5 | 22.7 | 29.0 |
| has its coin | 0.83 | 0.85 | 0.92 | 13.4 | 23.5 | 29.6 |
| has proved, and sends | 0.93 | 1.07 | 1.27 | 14.3 | 24.0 | 31.3 |
| a member has vouched for all | 1.43 | 1.52 | 1.61 | 31.5 | 31.5 | 32.0 |
| sees the seal | 1.81 | 1.83 | 1.85 | 32.0 | 32.0 | 32.1 |
| has decrypted | 1.92 | 1.93 | 1.96 | 32.1 | 32.1 | 32.2 |
| the team has checked its receipt | | | 1.94 | | | 32.3 |

| share of the time | computing | kernel | taken by the host | idle | a sync under way |
| --- | --- | --- | --- | --- | --- |
| members, the whole rush | 29% to 37% | 16% to 20% | 5% to 14% | 33% to 48% | 31% |
| members, the last minute | 45% to 57% | 21% to 25% | 3% to 27% | 7% to 24% | 37% to 57% |
| hospitals, the whole rush | 17% to 37% | 5% to 10% | 2% to 20% | 43% to 72% | 4% |
| hospitals, the last minute | 25% to 55% | 6% to 13% | 2% to 61% | 7% to 59% | 2% |

**The tail is now one machine.** In the last minute the host took 61% of one with five hospitals, which was then 7% idle. Its largest hospital was the last to prove in 90% of that minute's scores, and in all of the slowest 1%.
But half of all hospitals began the slowest scores 12 s late, though most of their machines were about half idle. So one slow hospital seems to hold the others back, and we have not found out how.

### Old and new on the same machines

These ran in turn on those Zen 4 machines, under the profiler. Each had 20 s at 3.3 a second, 30 s at 7.1 and 50 s at 11.7, with the template's terms. Every score was right.

| seed | code | p50; p99, s | reads' p99, ms | CPU-s for a score; a member's | the host took, of hospitals' machines: on average; at most |
| --- | --- | --- | --- | --- | --- |
| 711011 | `0e21af06` | 34.8; 66.0 | 756 | 8.34; 0.300 | 24%; 63% |
| | `3f861362` | 9.97; 17.0 | 423 | 7.43; 0.260 | 17%; 46% |
| 711012 | `0e21af06` | 14.1; 29.6 | 667 | 7.44; 0.265 | 15%; 45% |
| | `3f861362` | 3.07; 6.84 | 343 | 7.06; 0.241 | 14%; 28% |

The new code won both pairs by about four times, but the host took more from the old in both, so only part of that is the code's. A third pair was laid out and dropped, to leave time for the next run.

With faults, at 5 a second for 100 s, `3f861362` had 2.22 and 5.70 s, and covered 91.7% of the records. The proposer was dead, one member paused and one cheating, while two hospitals were killed, one cheated and two were cut off.
Of 476 scores, 320 were made again, and none stayed ranked apart. Nothing was wrong or lost, and no promise broke. The whole of `rush-template-faults.json` has not run.

### One machine

`burst-template.json`, seed 711030, on 32 cores without IFMA that ran nothing else, in turn. Every score was right.

| | `0e21af06` | `bcdd6f39` |
| --- | --- | --- |
| scores an hour | 6,946, 7,386, 7,663 | 9,225, 7,633, 8,513 |
| CPU for a score, s | 15.7, 14.9, 14.3 | 12.0, 14.4, 12.9 |
| a hospital's peak, MiB | 164, 165, 163 | 177, 207, 220 |

The medians differ by 1.15 times, and the ranges overlap. A hospital's peak grew, which is not explained.

## What stands in the way

| what | the measurement | the next step |
| --- | --- | --- |
| Capacity at the peak | At 11.7 a second on Zen 4, members are 7% to 24% idle, and a starved hospital's queue never empties. | Cheaper proofs, and less of a member's time in the kernel, which is about a third of what it uses. |
| The wait for the coin | 0.51 s, where five hops and two syncs take 0.22. | Commitments in the block that saves the submission. |
| The wait for the seal | 0.38 s from the last vouch, where four hops and two syncs take 0.18. | Vouches that miss fewer proposals. |
| The start | 0.29 s, where two hops and a sync take 0.09. | Part of it is a team's first connection, which we have not timed apart. |
