# Figures from before version 1

**Every figure on this page was measured before the [fixes for correctness](2027-01-05-pass-1.md),** except those under [Since the fixes](#since-the-fixes) and
two that name R43. Several fixes [cost speed](2027-01-05-cost.md): a burst of unproved models now gives 47% fewer scores an hour.
Every member now checks every proof, and the default sample of a proof is 14,000 records and
no longer 8,000. No whole rush has been run since.

The number that matters most is the wait of the slowest 1% in a deadline rush. A wait runs from when a submission was due
to be sent until its team holds the score with a receipt that it has checked in full. Proofs of inference were **off** for every
figure here, except for `desk-private.json` and under [With proofs of inference](#with-proofs-of-inference). **No run that was checked had a wrong or a lost score.**

Before the fixes, with every score proved and noised, the rush had a p99 of [4.6 s](#the-rush-proved), against a target of 5. A run with proofs alone **missed that target, with 7.0 s,** and one under faults
met its own, with 6.5 s. Without proofs the rush had 1.9 s against a target of 2.5, and 3.2 s under faults. At twice its peak, the p99 was
[2.4 s](#capacity).

Older figures are [in the journal](2027-01-04-earlier-figures.md). It also has those that were not measured again on this code: coverage under churn, 100 members,
the wait against the load, growth with the number of hospitals, and training.

## Since the fixes

Medians of three alternating runs, on a machine of 32 cores without IFMA that ran nothing else. No score was wrong, lost or pending, and no promise was broken.
[The journal](2027-01-05-cost.md) has every run. The last fixes, which came after `23a16b24`, are not measured.

| workload | figure | before, `ba3a578` | after, `23a16b24` | |
| --- | --- | --- | --- | --- |
| `burst.json` | scores an hour | 21,558 | **11,501** | 47% fewer |
| | CPU for a score, s | 4.9 | **8.8** | 3.9 times the clear, which misses the target of 3 |
| | read p99, ms | 552 | **2,649** | |
| | a member: MiB; disk for a score, kB | 739; 850 | 612; 931 | |
| `desk-private.json` | p50; p99, s | 20.5; 36.9 | 18.5; **34.3** | within the noise; both miss the target of 12 |
| | CPU for a score, s | 25.8 | 24.8 | within the noise |
| | read p99, ms | 341 | **867** | |
| | a member: MiB; disk for a score, kB | 744; 2,013 | 793; 2,134 | its memory is within the noise |

The desk's later figures include the gain from cheaper proofs, and keep the sample of 8,000. So they understate what the fixes cost with proofs.

## Hardware

| | machines | processor |
| --- | --- | --- |
| many | 23 virtual machines in three sites, with 80 ms round trips between sites: 12 members of 4 cores, 10 of 8 cores for the hospitals (one for the largest alone), and one of 8 for all the teams | AMD EPYC, family 26, with AVX-512 IFMA |
| one | one virtual machine of 32 cores that runs every node and client | AMD EPYC, family 25, without IFMA, unless a row says otherwise |

The many machines' traffic goes through tunnels that take most of one of a member's four cores at the peak, and their
packets can be 60,000 bytes long. Their speed varied by up to a factor of two. Checking a report takes about twice as long
without IFMA.

## The rush

*Measured before the fixes, which [cost speed](2027-01-05-cost.md).*

5,000 submissions in 15 minutes, rising to 11.7 a second, with 500 reads a second. Each row is one run.

| workload | commit | p50, s | p99, s | p99 of the last minute, s | coverage | a member: MiB; disk for a score |
| --- | --- | --- | --- | --- | --- | --- |
| `rush.json` | `bb1fc27` | 1.1 | 1.9 | 2.1 | 1.000 | 580; 782 kB |
| `rush-faults.json` | `e8ca330` | 1.2 | 3.2 | 5.3 | 0.948 | 634; 913 kB, with 1,534 second scores |

### Capacity

The system saturates at 38 to 40 scores a second, where the members run out of cores, and so does the one machine that plays all the teams.
[The journal](2027-01-04-forty-a-second.md) has what changed, and the earlier runs. Each row is one run on the many machines, at `e8ca330`.

| workload | p50, s | p99, s | scores a second under the load | a member: CPU for a score, s; MiB | promises broken |
| --- | --- | --- | --- | --- | --- |
| `capacity.json`, 24 a second | 1.4 | 2.4 | all that came | 0.087; 662 | 0 |
| `overload.json`, 50 a second | 82 | 172 | **17** | 0.090; 1,255 | 0 |
| the same, with another machine for the teams | 19 | 25 | **33.9** | about 1,200 MiB | not checked |

`capacity.json` meets its targets of 5 s and 0.10 s. Runs of 50 s on slightly older code had a p99 of 3.1 s at 30 a second, and 3.4 and 4.3 s at 36.

**That overload costs at most a tenth of the peak is not shown.** One pair of runs on the same machines met it narrowly, with 38.5 scores a second when 40 were offered
and 34.7 when 75 were. The last row is 12% below that peak. In the row before it, the host took a quarter of the teams' machine, which then could not keep up with
1,000 clients. The members' queue was empty 10 s after the arrivals stopped, and the teams needed over two minutes more. Two later runs, at 40 and 80 a second, were held
back in the same way, and gave 30 and 22. A member stayed under 5,500 goroutines and 1.4 GiB in all of them.

## One machine

*Measured before the fixes, which [cost speed](2027-01-05-cost.md).*

Alternating runs on an idle machine of 32 cores without IFMA. Each pair of runs had a seed that no earlier run had used. No score was wrong, lost or
pending, each covered every hospital, and no promise was broken. [The journal](2027-01-04-one-machine-figures.md) has older figures.

```sh
bin/tallyboard bench workloads/desk.json --seed 8301     # and burst.json; then seeds 8302 and 8303
```

| workload | figure | `833ab68` | `d06dd3d` | target; aim |
| --- | --- | --- | --- | --- |
| `desk.json` | p50, s | 1.07, 0.95, 0.94 | 0.69, 0.70, 0.68 | |
| | p99, s | 2.66, 2.15, 2.17 | 1.13, 1.11, 1.19 | 4; 2 |
| | read p99, ms | 73, 47, 62 | 18, 19, 20 | 250 |
| | CPU for a score, s | 7.6, 7.3, 7.2 | 4.5, 4.7, 4.7 | |
| | a member, MiB | 328, 311, 347 | 549, 539, 545 | |
| `burst.json` | scores an hour | 17,276, 17,522, 19,348 | 29,298, 30,026, 30,959 | |
| | the same, against `833ab68` | | 1.70, 1.71, 1.60 times | 1.5; 2 |
| | CPU for a score, s | 6.2, 6.0, 5.5 | 3.4, 3.4, 3.2 | |
| | the same, against stock ONNX Runtime in the clear | 2.2, 2.7, 2.0 times | 1.1, 1.4, 1.2 times | 3; 2 |
| | the same, against our own fastest evaluator | | 6.1, 6.9, 6.8 times | |
| | read p99, ms | 1,120, 1,153, 1,131 | 1,183, 1,857, 1,781 | |
| | a member, MiB | 643, 637, 632 | 720, 714, 703 | 1,024 |

Every run met the targets, which the burst [no longer does](#since-the-fixes). **It missed its aim of twice the scores an hour.** A member also held more memory than at `833ab68`, and reads during a burst were slower.
These runs had an evaluator for unproved models that [has since been taken out](bugs/P10-models-in-the-hospitals-process.md). With it,
over half of a burst's time was curve arithmetic: [the journal](2027-01-04-native-models.md) has the profile.

The baseline ran against a slightly earlier commit. It has no `--seed`, so the seeds 8201 to 8203 were written into copies of the files.

| workload | figure | baseline, `24a5550` | `3d67875` |
| --- | --- | --- | --- |
| `desk.json` | p50, s | 45.3\*, 13.9, 16.1 | 0.74, 0.66, 0.69 |
| | p99, s | 76.8\*, 29.1, 32.3 | 1.47, 1.16, 1.09 |
| | read p99, ms | 4,560\*, 2,409, 2,048 | 22, 16, 19 |
| | CPU for a score, s | 17.9\*, 13.8, 14.7 | 4.8, 4.4, 4.6 |
| `burst.json` | scores an hour | 6,520\*, 7,275, 7,369 | 27,710, 32,414, 32,867 |
| | CPU for a score, s | 17.3\*, 15.5, 15.3 | 3.5, 3.2, 3.1 |
| | a member, MiB | 1,178\*, 1,587, 1,338 | 709, 716, 718 |

The host's other tenants took 101 core-seconds from the two runs with a star. They took 188 from the second desk and burst of `d06dd3d` and its `desk-proved.json` together, and at most 52 from any other such group.

## With proofs of inference

*Measured before the fixes, which [cost speed](2027-01-05-cost.md).*

Every score in these runs is proved: on a sample of 8,000 of its 2 million records, or on all of them in `proved.json`. The `private` workloads have noise too.
Each row is one run. [The journal](2027-01-04-proved-rush.md) has what we changed and the earlier runs, which were far worse,
and [another entry](2027-01-04-cheaper-proofs.md) the cost of one proof.

### The rush, proved

These ran side by side at `bb1fc27`, each on 23 machines of its own, all with IFMA. Every score was proved and compared with the clear. None was wrong, lost or pending, and no promise was broken.

| | `rush-private.json` | `rush-proved.json` | `rush-faults-proved.json` | target |
| --- | --- | --- | --- | --- |
| scores | 4,796 | 4,796 | 4,807, and 1,544 second ones | |
| p50, s | 1.7 | 1.7 | 1.8 | |
| p99, s | 4.6 | **7.0** | 6.5 | 5, with an aim of 3; 12 under faults |
| p99 before the last minute; within it, s | 3.6; 5.7 | 3.4; 9.6 | 5.1; 8.4 | |
| read p99, ms | 453 | 774 | 492 | |
| coverage | 1.000 | 1.000 | 0.947 | |
| CPU for a score, s | 7.3 | 7.3 | 7.7 | 10 |
| the same, against the clear; the floor | 3.4; 22 times | 3.2; 21 times | 3.6; 23 times | |
| a member, MiB | 1,101 | 1,077 | 1,178 | 1,536 |
| the largest hospital, MiB | 804 | 792 | 828 | 1,024 |
| largest receipt, MB | 2.4 | 2.3 | 2.3 | 3 |
| a member's disk for a score, MB | 1.7 | 1.6 | 1.6 | |

**`rush-proved.json` misses its p99,** and no run meets the aim. In its last minute the one machine that plays all the teams and readers had 8% of its time left, and 4.3 s of the slowest waits
went on fetching and checking receipts there. The sum was sealed as soon as in `rush-private.json`, or nearly. Most of that machine's work is not for receipts:
[some goes on leaderboards](2027-01-04-proved-rush.md#the-whole-rush), which have since become cheaper to rank, and the rest is not explained. We did not run it again.

The clear is the same models in ONNX Runtime, whose optimiser was then on.
The floor is the fastest way that we then had to evaluate each of them. A hospital's memory leaves out its child processes,
which took up to 27 MiB, and 297 MiB in the run in which hospitals were restarted.

### The desk, with IFMA

One run each at `a53b94b`, on one idle machine of 32 cores. Nothing was wrong, lost or pending, and no promise was broken. **Both miss the target of 6 s.** With about 130 scores,
the p99 is the second longest wait, and nearly all of it was spent until the seal.

| workload | p50, s | p99, s | longest, s | CPU for a score, s | the clear, s | the largest hospital, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `desk-proved.json` | 1.2 | **6.1** | 7.3 | 10.7 | 3.1 | 731 |
| `desk-private.json` | 1.7 | **9.7** | 19.4 | 13.3 | 5.3 | 827 |

Both are worse than at `9120191`, which had 3.6 and 7.2 s. The machine was slower this time, since the same scoring in the clear took about 1.4 times as long. The runs
did not alternate, so they cannot show whether the code is slower too. We cut a run of `proved.json` short by mistake, after 44 of its 50 scores, so it has no figure on this code.

### The desk, without IFMA

The target for the p99 is 12 s. Each row is one run, and had no wrong, lost or pending score, covered every hospital, and broke no promise.

| workload | machine | commit | p50, s | p99, s | CPU for a score, s | against the clear; the floor |
| --- | --- | --- | --- | --- | --- | --- |
| `desk-proved.json --seed 8302` | one, without IFMA | `d06dd3d` | 10.4 | **19.6** | 19.9 | 6.0; 39 times |
| `desk-private.json --seed 8104` | one, without IFMA, under a profiler | `c6bc26c` | 6.3 | **18.1** | 20.6 | 4.9; 34 times |
| `desk-private.json --seed 8303` | one, without IFMA | `d06dd3d` | 9.7 | **17.1** | 19.5 | 3.9; 30 times |

**Without IFMA both desks miss their target.** Their last phase sends two submissions a second, so 32 cores keep up only if a score takes under 16 CPU seconds, and it takes nearly 20.
Those runs had receipts of up to 2.8 MB, and a hospital of up to 853 MiB. One more run of `desk-proved.json`, at `c6bc26c`, is not here because its result was not kept.

## A thousand nodes

*Measured before the fixes, which [cost speed](2027-01-05-cost.md).*

Each node is its own process, on the 23 machines above. Each row is one run, and none had a wrong, lost or pending score.
[The journal](2027-01-04-width.md) has what broke on the way.

| workload | commit | p50, s | p99, s | target | coverage | a member, MiB | promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `wide.json` | `e8ca330` | 2.5 | 5.4 | 15 | 0.979 | 1,118 | 0 |
| `wide-burst.json` | `e8ca330` | 2.5 | 16.1 | 45 | 0.956 | 1,130 | 0 |
| `wide-burst.json --seed 2231` | `e8ca330` | 2.2 | 14.2 | 45 | 0.959 | 1,110 | 0 |
| `wide-burst.json --seed 58064` | `e8ca330` | 2.2 | 13.9 | 45 | 0.938 | 1,188 | 0 |

These runs have about a hundred scores at most, so the p99 is the longest wait or nearly. At `833ab68`, `wide-burst.json` stalled the ledger for minutes.

### On one machine

`bin/tallyboard bench workloads/wide.json --seed 399318` ran all 1,000 nodes on the idle machine of 32 cores without IFMA, at `39c04f3`. That seed had stalled the ledger for eight minutes.
Its p50 was 15.4 s and its p99 27.3 s, against a target of 30. All 60 scores were right, their coverage was 0.989, and no promise was broken. A member peaked at 1,621 MiB.
That is one run with little to spare, and no other seed has been tried there.

Under `tallyboard up` at `553e4a6`, each of six hospitals held 43 to 46 MiB after a minute without work, against a target of 50.

## Disk, memory and an old ledger

*Measured before the fixes, which [cost speed](2027-01-05-cost.md), except where R43 is named.*

One run of `rush-private.json`, cut to 24 scores in two minutes, on four cores: a member's disk grew by **2.05 MB for each score**, models aside, and the largest
receipt was 2.5 MB. A member peaked at 463 MiB, a hospital at 644 MiB, and a sandbox at 27 MiB. In a smaller run of 20 scores, a hospital's folder grew by 1.0 kB for each.
[A circuit near the limit](2027-01-04-spot-check.md) took up to 1,446 MiB to prove. Since [R43](bugs/R43-the-largest-models-fill-a-hospital.md), a like one took a hospital with few records to 702 MiB.

`make bench-age` times a member on a ledger that is made quickly, with blobs of a few bytes. It ran on a 32-core machine with a load of 5 to 20.
The aim is that neither time grows with the ledger's age. **Restoring the state still does,** by about 4 s for each 100,000 scores; [the journal](2027-01-04-snapshots.md) says why.
The rest of the wait is for the blobs of the last 5,000 scores.

| scores | a start, s | from a lost disk until it votes and answers, s | of which restoring the state, s |
| --- | --- | --- | --- |
| 1,000 | 1.0, 1.0, 1.0 | 2.1, 2.3 | 0.2, 0.2 |
| 10,000 | 0.9, 1.0, 1.0 | 11.6, 10.7 | 0.5, 0.5 |
| 100,000 | 1.0, 1.0, 1.0 | 11.5, 11.0 | **4.1, 3.9** |

## Large images and models

*Measured before the fixes, which [cost speed](2027-01-05-cost.md), except where R43 is named.*

`make test-large` runs four members and five hospitals on four cores. These runs had those cores on a machine whose load was 60 to 200 on 32, so the waits are rough.
A light score is a linear model in another challenge at the same hospitals. Alone it takes 0.5 s.

| heavy work | it took | a light score beside it: median, worst | peak memory |
| --- | --- | --- | --- |
| ResNet-18, with 10,000 images of 3 × 224 × 224 at one hospital; two runs | 195 s, 205 s | 0.48 s; 1.0 s and 1.5 s | that hospital 535 MiB with its sandboxes, a member 210 MiB |
| three forests of 600 trees on 27 classes, 101 MiB each, at once; seven runs | 34 to 66 s | 0.47 to 0.56 s; 0.9 to 1.1 s, but **5.0 s in one run** | a member up to 666 MiB after the first run, a hospital 2.1 GiB, and 749 MiB with one since [R43](bugs/R43-the-largest-models-fill-a-hospital.md) |
| files made to swell, 120 unfinished uploads, and 300 downloads that are never read; two runs | | 0.55 s | a member 603 MiB |

[The journal](2027-01-04-large-inputs.md) has the earlier versions, which did worse, and what is known of that one run.

## Repeating them

A workload that is named above and is not in `workloads/` is in the commit that its figure names.

```sh
make build
bin/tallyboard bench workloads/desk-default.json  # or burst.json, churn.json --seed N, training.json
git checkout 24a5550 && make build                # the baseline, to alternate with

bin/tallyboard bench lay-out workloads/rush-default.json run --driver d \
    --members m1,m2,m3,m4,m5,m6,m7,m8,m9,m10,m11,m12 --hospitals h1=8,h2=8,h3=8,h4=8,h5=8,h6=8,h7=8,h8=8,h9=8,h10=8
bin/tallyboard bench play run --host NAME --data FOLDER --out out      # on each machine; --out on the driver
go run tools/plot/main.go workloads/ramp.json out/scores.jsonl > docs/images/wait-against-load.svg
go run tools/plot/main.go results.jsonl > docs/images/growth.svg              # the last line of each run of growth.json
```

[benchmark.md](../docs/reference/benchmark.md) explains runs on several machines. With `monitor = "127.0.0.1:9100"` in its settings, a node serves
Prometheus metrics for each step of its work, and Go's profiles. [journal/2027-01-04-rush.md](2027-01-04-rush.md) has the bottlenecks that we
met, and those that are left.
