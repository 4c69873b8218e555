# The rush, after streams, earlier coins and cheaper proofs

## The question for many machines

One machine shows what a score costs, but not what a team waits: the rush's peak needs about 100 cores, with real delays between sites.
With one stream to each member, commitments in the block that saves a submission, and the cheaper proofs: where does the wait go now, with IFMA and with AVX2 alone?
How many scores a second do the 24 machines carry, and do epochs and the wait for a return keep every promise among faults?

## Four runs

All had the template's terms and syncs of 10 ms, and ran under the profiler on Zen 4 machines with IFMA, in three sites 80 ms apart. Each ran once.
The *peak* is 30 s at 3.3 a second, 30 s at 7 and 60 s at 11.7. The two whole rushes ran at the same time, on 24 machines each.

| run | commit, seed | p50; p99, s | reads' p99, ms | CPU-s for a score; a member's | counts |
| --- | --- | --- | --- | --- | --- |
| the peak | `e905965a`, 712011 | 1.90; 3.71 | 323 | 6.39; 0.211 | all 976 right |
| the peak, with AVX2 alone at members and teams | `e905965a`, 712012 | 28.9; 60.3 | 517 | 8.93; 0.392 | all 974 right |
| the whole rush | `37999ad1`, 712021 | 2.58; 129 | 903 | 7.11; 0.274 | all 4,793 right |
| the whole rush with faults | `37999ad1`, 712022 | 1.85; 39.9 | | | not compared |

A like peak at `3f861362`, on other machines of that kind, had p99s of 17 and 6.8 s.

| p50; p99, s | 3.3 a second | 5.3 | 7.1 | 11.7 |
| --- | --- | --- | --- | --- |
| `3f861362`, for comparison | 1.67; 6.81 | 1.75; 3.12 | 2.13; 3.48 | 22.6; 32.8 |
| the whole rush | 1.47; 2.62 | 1.68; 6.97 | 55.6; 140 | 81.7; 111 |
| with faults | 1.28; 3.94 | 1.48; 3.66 | 2.46; 15.9 | 35.0; 40.6 |

**The whole rush measured the teams' machine.** Its host took 3,040 CPU-s from it, where it used 2,110, and 67% of it when we looked near the end. The slowest 1% were decrypted 16 s after they were due, and checked after 141.
A trial of 8 s before the run had shown nothing of that. So the run says little after its first ten minutes, and we have no good figure for a whole rush.

**The rush with faults lost its readers.** Their one process, which makes 500 reads a second whether or not earlier ones are answered, reached 15 GB in the last minute and was killed. The run could then not compare its counts.
Without faults it had peaked at 6.8 GB. We did not find what holds that memory. Each read of a board that finds new rows copies all the old ones, so reads that pile up may be enough.

**AVX2 reached only the members.** `GODEBUG` was not passed to a hospital's prover, nor to any hospital under the profiler. We noticed because hospitals took 0.091 s for 0.086. `b7ccb24b` mends that.

## Phases

Seconds since a score was due, in the rush with faults, which is the one whose teams had their cores. The limit for a typical score on these machines is about 0.95 s, [counted as before](2027-01-10-where-the-time-goes.md).

| milestone | typical: half | 90% | last | slowest 1%: half | 90% | last | at `3f861362`, typical: half |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a hospital begins | 0.13 | 0.15 | 0.17 | 20.1 | 26.4 | 31.1 | 0.29 |
| has committed | 0.15 | 0.21 | 0.29 | 23.1 | 28.0 | 33.6 | 0.32 |
| has its coin | 0.54 | 0.61 | 0.71 | 24.3 | 28.9 | 34.3 | 0.83 |
| has proved, and sends | 0.63 | 0.76 | 0.96 | 24.6 | 29.8 | 34.6 | 0.93 |
| a member has vouched for all | 1.12 | 1.40 | 1.68 | 35.2 | 39.4 | 39.7 | 1.43 |
| sees the seal | 1.66 | 1.69 | 8.07 | 39.7 | 39.8 | 39.9 | 1.81 |
| has decrypted | 1.80 | 1.85 | 2.27 | 40.0 | 40.2 | 40.4 | 1.92 |
| the team has checked its receipt | | | 1.85 | | | 40.4 | 1.94 |

The last member to see a seal is the paused one.

| share of the time, from 7 a second on or in the last minute | computing | kernel | taken by the host | idle |
| --- | --- | --- | --- | --- |
| the peak: members | 43% to 57% | 18% to 25% | 1% to 11% | 9% to 38% |
| hospitals | 32% to 55% | 5% to 12% | 1% to 39% | 14% to 57% |
| with AVX2: members | 53% to 68% | 17% to 21% | 2% to 14% | 5% to 28% |
| with faults: the members that were up | 29% to 58% | 18% to 26% | 3% to 47% | 6% to 40% |
| hospitals | 19% to 28% | 2% to 8% | 0% to 18% | 48% to 78% |

Members had a sync under way for about 30% of the time, and made 12 for a score.

## Why the last ones were last

- **Members are now the limit, and not hospitals.** With IFMA, four cores are about three quarters full at 11.7 a second. With AVX2 alone, 0.39 s a score needs 4.6 cores, and they carried 5.4 a second. One hospital's machine lost 57% to its host in that run too, and was the last to send in 83% of scores.
- **With three members at fault, every score needs all the other nine,** so the slowest of them sets the pace. Its host took 47% of one, and from 850 s a queue grew by 7 a second. Hospitals then begin late because members hold them to the oldest tallies, which costs nothing.
  Two hospitals were cut off at the same moment, and we did not tell the two causes apart. Every score covered at least 35 hospitals.
- A member's kernel time is about 30% of what it uses, but its profile has under 10% in system calls. The rest is probably the machines' tunnels, which run on the same cores; we did not measure that apart.

Of a member with AVX2 alone, row proofs took 29%, inference and its remainder 31%, and square roots 12%, since many reports came in fragments, which then had no roots. `5607ce9c` gives them roots, and has not been timed.

## What stands in the way

| what | the measurement | the next step |
| --- | --- | --- |
| A member's checks on ordinary machines | 0.39 s a score, where the peak leaves 0.27 | Roots in fragments, and [four checkers of inference](2027-01-10-among-members.md), which could take a fifth off. |
| From the last report to the seal | 0.7 s, where four hops and two syncs take 0.18, and the checks 0.03 | Checks queue for 160 ms at the peak, and a vouch takes 315 ms to be ordered. |
| The coin | 0.39 s after the commitment, for 0.22 | The rest of the block under way. |
| Hosts that take a third or more of some machine | in every run so far | Give the teams two machines, and run one rush at a time. |

## One machine

`burst-template.json`, on 32 cores with AVX2 alone that ran nothing else, in turn. Every score was right.

| | `0e21af06`, seed 712001 | `24a9d2b1` |
| --- | --- | --- |
| scores an hour | 6,075, 6,967, 8,129 | 8,413, 9,585, 9,826 |
| CPU for a score, s | 16.7, 15.3, 13.5 | 12.4, 11.5, 11.0 |
| a member's peak, MiB | 883, 823, 817 | 897, 904, 893 |

The host was busy in the first three runs, and quiet in the last pair, which differs by 1.21 times.

| | `0e21af06`, seed 712002 | `f992251e` |
| --- | --- | --- |
| scores an hour | 6,547, 7,175, 7,925 | 10,402, 9,994, 10,871 |
| CPU for a score: a member's; a hospital's, s | 0.56, 0.51, 0.45; 0.23, 0.21, 0.19 | 0.34, 0.36, 0.32; 0.16, 0.16, 0.15 |
| a member's peak, MiB | 878, 853, 852 | 869, 854, 863 |
| a hospital's; a prover's | 175, 168, 220; 499, 478, 524 | 175, 163, 230; 563, 563, 573 |

The medians differ by 1.45 times, and the quietest pair by 1.37. A prover's peak grew by a seventh, which is what its tables grew by with AVX2. Hospitals are 57% of the CPU here, and [half of theirs is the curve, near its bound](2027-01-10-the-proofs-kernels.md).
