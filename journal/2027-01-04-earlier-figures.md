# Figures from earlier code

[The page on performance](../docs/performance.md) keeps only figures from the present code, and describes the machines. These were on that page before.
Proofs of inference were off, unless a section says otherwise.

## The rush, without proofs of inference

| workload | commit | p50, s | p99, s | p99 of the last minute, s | coverage | a member: MiB; disk for a score |
| --- | --- | --- | --- | --- | --- | --- |
| `rush.json` | `d181460` | 2.5 | 9.3 | 6.9 | 0.981 | 839; 757 kB |
| `rush.json` | `d5e2326` | 1.9 | 3.1 | 3.4 | 1.000 | 609; 775 kB |
| `rush.json` | `883454c` | 1.8 | 3.0 | 3.8 | 1.000 | 505; 771 kB |
| `rush.json` | `9c75cb3` | 1.3 | 2.1 | 2.1 | 1.000 | 374; 775 kB |
| `rush.json` | `b4fa912` | 1.4 | 2.2 | 2.5 | 1.000 | 547; 774 kB |

In the first row a machine with five hospitals was lost for good at 775 s. That cost one wait for their silence, and their
records from then on, and the history checker reported their absence, having no such fault in its file. The last minute
shows that the run would have missed 5 s without that too.

One member's memory in that run went from 300 MiB at 750 scores to 410 MiB at 3,900 as the rate rose, and was 365 MiB once
all 4,796 were done. The largest receipt of any run was 814 kB.

The run at `9c75cb3` had faster machines than the one before it: scoring in the clear took them 1.5 CPU seconds, against 2.6. So not all of its
gain is the code's.

## Wait against load

![The wait against submissions a second](../docs/images/wait-against-load.svg)

`ramp.json` holds each rate for 20 s; this is one run at `d5e2326`. The system then saturated between 12 and 15 a second, where the members
ran out of cores. All 1,586 scores were right, and covered every hospital.

## Coverage under churn

`churn.json` keeps four of 40 hospitals away, other ones every 40 s. About 0.91 of the records can be reached.
With rescoring, one run on a busy machine of 32 cores had first scores that covered 0.850, and a p99 of 6.5 s. Of its 459 submissions 437 were scored again, and none was left ranked apart.

| where | seeds | mean coverage of each | pending |
| --- | --- | --- | --- |
| 8 cores with IFMA, at `d6ab04b` | 101 to 105 | 0.848, 0.900, 0.851, 0.884, 0.891; median **0.884** | 0 |
| the same | 9 | 0.951 of those scored | **218 of 459** |
| 32 cores with IFMA, at `d5e2326` | 9 | 0.842 | 0 |
| 8 cores of a busy 32, just before `f01a214` | 9 | 0.814 | 0 |

The workload is meant for 32 cores, and takes seven of eight. The machine of the second row fell behind from the start and never
caught up, since under lasting overload the system then did less and less. The last row is from after
[the fix](2027-01-04-overload.md), with its cores full and a p99 of 44 s. On 4 cores, at more than twice what they can do, 150 s
gave 4 scores before and 80 after.
[Another entry](2027-01-04-cohort-rule.md) compares the two rules that we built.

## A hundred members, and a thousand hospitals in trouble

The runs with 100 members had 38 machines of 8 cores in three sites: four members on each of 25, the hospitals on 12, and one for the teams.

| workload | commit | p50, s | p99, s | target | coverage | a member, MiB | promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `wide-trouble.json` | just before `4eb6e5a` | 3.9 | 12.2 | | 0.967 | 885 | 0 |
| `wide-consortium.json` | the same | 13.8 | **67.3** | 60 | 1.000 | 1,444 | **11** |
| `wide-consortium.json` | `2a4fe3b` | 10.5 | 29.6 | 60 | 1.000 | 1,007 | 0, under an easier check |
| `wide-consortium.json` | `b4fa912` | 7.7 | 18.5 | 60 | 1.000 | 1,011 | 0 |

In the first run of `wide-consortium.json`, blocks were too small for a burst. It also broke promise 19: 11 of
the 300 receipts that the history checker then asked for at once did not come in time. Both the blocks and the way in which the checker asks
changed before the second. The change to the checker made it easier, and was taken back. The third run kept promise 19.
The likely cause has since been [found and removed](2027-01-04-crowds.md#the-late-receipts): the verifier checked one score's reports again for each member's receipt.
The 100 members had their key within 17 s of the start of the first run, and within 10 s in the second.

With more than 17 members, consensus runs over random links. `sparse-liars.json` has 22, of whom five lie in four ways while two more are away. In two runs on
4 cores of a busy machine, all 86 were scored and no promise was broken. A test has [six of 19 lie in consensus itself](2027-01-04-forty-a-second.md#liars-in-consensus).

In `wide-trouble.json` half the hospitals have a dozen records or fewer, 300 come back at once, five lie, and a member's disk is wiped. That member had its
recent blobs back after 15 s, and everything after 32 s.

## Growth

![A member's CPU for a score against the number of hospitals](../docs/images/growth.svg)

`growth.json` at four sizes, ten scores in a minute, one run each on the 23 machines. A member's idle time is included, and is most of the first figure.

| hospitals | 40 | 160 | 500 | 988 |
| --- | --- | --- | --- | --- |
| a member's CPU for a score, s | 1.04 | 1.47 | 2.55 | 4.28 |
| for each hospital added since the size before, ms | | 3.6 | 3.2 | 3.5 |
| a member, MiB | 159 | 246 | 476 | 764 |
| the longest wait, s | 2.2 | 2.5 | 3.7 | 5.2 |

## Other figures

- **A receipt** of 800 kB takes `tallyboard verify` 0.11 to 0.13 s on one core with IFMA, and 0.17 s with it switched off.
- **Training:** a round of `training.json` took 0.83 and 0.90 s on a shared 32-core machine, and 1.32 s on 8 cores.
- **Other shapes:** `shapes.json` has 27 classes, 600 trees, and one hospital with half the records. On the many machines, at
  `70fc646`, its 88 scores had a median wait of 2.8 s. Its reports hold 800 counts, so a receipt is 2.8 MB.

## Against Drynx

Drynx at commit `6c33476`, with 12 authorities, 40 providers of 100 records and 200 counts on 8 cores, is quoted at 206 s and
1,587 CPU seconds for a query. We did not measure that. Tallyboard at `d181460`, at that size on 8 cores, in one run of five scores,
had a median wait of 1.5 s and a longest of 1.8 s. It used 9.7 CPU seconds for a score, the idle time of its 52 nodes included.

## The desk with proofs

| workload | machine | commit | p50, s | p99, s | CPU for a score, s | against the clear; the floor |
| --- | --- | --- | --- | --- | --- | --- |
| `desk-proved.json` | four of 8 cores, with IFMA | `447651e` | 4.0 | **14.6** | 12.6 | 4.3; 33 times |
| | the same | about `5fb1422` | 2.0 | **12.0** | 11.4 | 3.8; 29 times |
| | one, with IFMA | `9120191` | 0.9 | 3.6 | 9.0 | 4.2; 32 times |
| `desk-private.json` | four of 8 cores, with IFMA | `447651e` | 3.3 | **18.5** | 12.0 | 2.6; 21 times |
| | the same, while the host took up to a quarter of one | about `5fb1422` | 7.8 | **26.2** | | |
| | one, with IFMA | `9120191` | 1.3 | **7.2** | 11.5 | 3.1; 27 times |
| `proved.json` | four of 8 cores, with IFMA | `447651e` | 3.5 | 5.7 | 50.3 | 530; 630 times |

A member stayed under 700 MiB, and the hospital with 467,000 records under 800 MiB. A receipt reached 3.3 MB on the desk, where some models have 500 trees, and 5.1 MB in `proved.json`.
With [the earlier proof](2027-01-04-proved-scores.md), `proved.json` had a p99 of 14.3 s on 24 cores, and took 70 CPU seconds for a score.

## A thousand nodes on one machine

These are from one run of `tallyboard up --members 12 --hospitals 988`, on 26 cores of a shared machine with IFMA.

- It was ready in 75 s, with four sets of records enrolled for each hospital, one of them for proofs of inference. It stopped in 8 s and left no process.
  It needs about 21,000 of the 32,768 process ids that Linux has by default.
- An idle hospital used 0.10% of a core, and at most 0.15%. Its median resident memory was **59 MiB, against a target of 50**: 18 MiB of its own, and
  41 MiB of the program's file, which all the processes share. The largest had 99 MiB. Its sandboxes end after a minute without work.
  Hospitals have since got a program of their own. Under `tallyboard up`, each of six holds 34 to 36 MiB after a minute without work, and up to 64 MiB before that.

| a score over 988 hospitals | wait, s | full receipt | `verify` on four cores | its memory | short receipt |
| --- | --- | --- | --- | --- | --- |
| without proofs of inference | 10.1 | 17.6 MB | 0.41 to 0.45 s; 0.72 s without AVX-512 | 111 MiB | 101 kB |
| with them, for a linear model | 15.8 | 38.7 MB | 1.3 s; 2.0 s with the model | 147 MiB | 112 kB |

A short receipt holds t shares, so with 100 members it is over 200 kB: some 340 kB by our count.

The changes for width did not measurably move the figures for 40 hospitals. `burst.json`, cut to 100 submissions, ran three times on each side of the main ones, in turn,
on 18 busy cores: 4.2, 4.7 and 4.0 CPU-seconds for a score at `84877bb`, and 4.4, 3.8 and 3.5 at `eb45ef7`.
