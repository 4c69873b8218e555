# Hundreds of hospitals, a member's cores, and a large final

## The problem
[The last pass](2027-01-08-small-hospitals.md) left `network-250.json` at 1.87 CPU-s a member, `wide-default.json` at a p99 of 73 s with promise 20 broken, and a member on 16 cores at twice one on 4.
Every run below is single, on a machine with a load of 200 to 600. The named workloads and the benchmark of cores had top priority there, and the workloads got 20 to 30 of its 32 cores.

## Second scores are not the cause
`network-250.json` has 25 hospitals dead for 150 of its 180 s, so promise 114 owes nearly every submission a second score. But most come after the clock stops.
Of 84 tallies while it ran, 51 were the workload's, 20 the history checker's own, and about 13 second scores. So a member's CPU for a score is 1.65 times that for a tally, and 0.8 s would need 2 ms a report in all. No rule on second scores was changed.

A member took 5 ms a report. Checking proofs was a third, fragments a ninth, and allocating and collecting a seventh. With no tally under way, 50 reads a second kept the twelve at over a core, which is a quarter of what they now use.

## What was changed
| change | by itself |
| --- | --- |
| among over 100 hospitals, reports of up to 43 kB go whole | 11% of a member's profile is gone. With 988 hospitals a member sends 21 MB a score against 63, and the largest hospital 0.62 against 0.24 |
| on a wide panel three tallies are let through at once, and not eight | not timed alone |
| only the first of a burst there are announced | not timed alone; hearing one was 2% of a node |
| the usual vouch is judged without a copy of its panel and progress | 1.1% of a member's profile at 250 hospitals, and it grew with their square |
| reviews read 128 hospitals' duties for each quarter of a second, and not all | 0.4% of that profile, and 1.6% in overload |
| Go's monitor thread sleeps longer in a node with one core | 23.3 CPU-s against 24.9, for 24 nodes side by side |
| such a hospital rehearses 11 times and not 24, and any node looks for commands once a second | not timed alone |
| with the least bound, no profile of memory | about 2 MB a node, by the size of its tables |
| and 8 MiB of a prover's garbage, not 10 | with 7, a hospital took 5 MB less and 8% more CPU. With 8, in a starved run, 6 MB less and 1% more |

These are all but the last row together, with others' faster proofs and checks, whose part we cannot tell from ours.

| | before | after |
| --- | --- | --- |
| `network-250.json`, seed 8801, with a profile and before the window and the rehearsals: CPU-s of members; nodes; provers | 1,231; 423; 607 | 826; 330; 524 |
| so a member's for a score, s | 2.01 | 1.35 |
| its p99, with 15 tallies in the burst, s | 14.1 | 11.4 |
| `wide-default.json`, seed 83006: p50; p99; drained after the last fault, s | 24.9; 73.3; 77 | 18.1; 37.0; 44 |
| its memory, GiB | 76 | 72 |

The runs of `network-250.json` were stopped before their counts were compared. The second of `wide-default.json` had nothing wrong and no promise broken.
It had its data in memory for want of disk, so its syncs were free, and the first had an idle machine. Its 72 GiB are the processes' own pages and the kernel's growth, without that data; the 76 are the fall in available memory.

**Wrong guesses.** That provers' room for garbage grows under load: capping it changed nothing. And reviewing less often at first made a seal count as recent for 48 s, which would have opened the window wide.

**Not built.** Three of a hospital's four feeds could lag, for about 2% of all CPU, but a liar on the fourth would then delay every score. Leases that are not rewritten in each block would save about 3% of a member.

## A member's cores
| step | on 4 cores; on 16, scores a second | what was left |
| --- | --- | --- |
| before, with slower checks | 30; 60 | a member used eight at most, which had been chosen for twelve on one machine |
| all, or the setting `cores` | 47; 93 | for half a second nothing ran: groups waited for reports that nobody had the credit to send. Reports also queued for one lock on the ledger's cache |
| groups close once they hold half of the credit; four caches | 48; 45 | the bulk took 1.5 s, and a tail 3.6. We infer that models past 256 MiB were checked one at a time |
| that bound grows with the member's memory | 33; 112 | 13 cores were busy |

The last ratio is 3.4, but its four cores were slow: a score took 0.10 CPU-s on both sizes, and 0.07 on four in the runs before. Against those it is 2.3.
These had 240 scores, and a profile was being taken. `make bench-cores` now has 480.

## A large final
Each block parsed and rewrote a number for every finalist at every hospital. A hospital now owes 128 at once, and is asked for the next as it delivers.
Beginning the tallies a few at a time would have spared only the close, or held all hospitals to the pace of a dead one.

| ms, before and after | 2,000 finalists at 40 hospitals | 9,000 at 40 | 2,000 at 250 |
| --- | --- | --- | --- |
| a block of reports | 8.8, 2.5 | 23, 3.1 | 32, 11 |
| the close | 240, 147 | 1,130, 503 | 510, 220 |

The mixed worlds and the simulation also passed once with a limit of 1. **The joint seal still reads every report's hash in one block,** as do a widening, a recovery and a late enrolment during a final.
Sealing in parts would let a recovery between two parts leave finalists that can never be ranked.
With 9,998 finalists, in the ledger alone with four members, that block took 0.9 CPU-s and allocated 209 MiB at 40 hospitals, and 2.5 s and 852 MiB at 250. Every seal had the right cohort and reports.
Each is one run, at a load of about 500.

## What is left
A profiled run of `network-250.json`, seed 7101, had a p99 of 7.4 s and 1.80 CPU-s a member, with 87 tallies for 49 scores.
Of a member's profile, row proofs were 17%, proofs of inference 14%, peers' messages 9%, Go's scheduler 7% and running blocks 5%. System calls, across all of those, were 12%. So no one change reaches 0.8 s.

With 56 hospitals of about 2,000 records and the least bound, a node had 17.7 MiB of its own pages and 9 threads in a burst. Its prover had 35 to 46 MiB and 6 threads, and 19 MiB before any score.
Of the prover's live 27 MiB, 12 are tables of generators, which are the same in every prover. Freeing the node's tables after enrolment saved 0.4 MiB at rest and nothing in the burst, and was not kept.

## The last code, and its seeds
Fresh seeds gave twice the waits that we had published, which looked like a regression. So the same seeds ran on `3cb015e8`. Every count was right in all of these runs.

| workload, seed | commit | p50; p99, s | a member's CPU, s | the host's share of the working time |
| --- | --- | --- | --- | --- |
| `network-250.json`, 9401 | `c0812cba` | 5.7; 19.1 | 1.88 | up to 25%, with other tests |
| | `fbc14d93` | 2.4; 14.6 | 1.85 | 0% |
| | `3cb015e8` | 4.1; 22.3 | 2.00 | 10% |
| `network-250.json`, 7101 | `fbc14d93` | 3.1; 9.9 | 2.15 | 19% |
| | `3cb015e8` | 2.6; 10.3 | 2.17 | 4% |
| `wide-default.json`, 9403, on disk | `fbc14d93` | 33.3; 72.1 | 7.2 | up to 3% |
| | `3cb015e8` | 48.1; 75.0 | 7.9 | 2%, and one package was compiled near its start |
| `standing.json`, 9402 | `c0812cba` | 2.6; 8.2 | | up to 25%, with other tests |
| `standing.json`, 9602 | `fbc14d93` | 1.2; 4.2 | 0.40 | 11% |

Promise 20 broke in both wide runs: for two scores on the last code, and for five on the older. At about 200 CPU-s for a score, 32 cores clear one in 6 s.

**The newer code was no slower in any pair. Our mistake was to publish one run of one seed.** With about 50 scores the p99 is the longest wait, and follows what the seed puts into its burst.
So the 37 s of `wide-default.json`, which also had free syncs, and the 7.4 s of `network-250.json` were good days.

`make bench-cores`, with all 480 scores, gave 49 a second on 4 cores and 126 on 16, which is 2.56 times as many.
