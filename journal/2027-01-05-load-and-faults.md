# The first pass's fixes under load and faults

Everything ran at `ae3e6c1`, on 12 cores of a 32-core machine whose load was between 120 and 500. Other work used those cores too, and two of these runs often went side by side.
**No count was wrong, nothing saved was lost, and no node crashed. Three runs failed, each by breaking promise 20:** nothing is pending 60 s after the last fault.
No code, limit or workload was changed.

| run | result |
| --- | --- |
| `make demo` | passed |
| `make test-final`, seed 1245844770 | passed |
| Six fresh fault seeds: 1549282166, 2356987068, 1072572381, 2047974950, 420619687, 4205127284 | passed; the slowest drained in 13 s |
| Seed 911018435 of the attacks on consensus, with 4 members | passed |
| Seed 3580541801 of those attacks, with 22 members, now kept | **failed**, and passed when run once more, and again at a later commit |
| `desk-private-faults.json`, which is new in `workloads/` | **failed twice** |
| Five end-to-end tests of training, ten times each | passed |
| The 26 files in `workloads/` | each parses, and gives a sound plan |
| The 50 entries of `make test-planted` | each applies and compiles; none was run |
| `wide.json` | **not run**: the machine had no room for 1,000 more nodes |

## The runs that failed

Each was run a second time, unchanged, to see whether it followed the cores that it got. Those are its CPU time over its length.

| run | cores that it got | scored | drained after the last fault |
| --- | --- | --- | --- |
| seed 3580541801 | 2.9 | 54 of 54 | **60.9 s** |
| the same | about 4.4 | 54 of 54 | 14.1 s |
| `desk-private-faults.json` | 3.3 | **68 of 382** | **not within the run** |
| the same | 8.8 | 382 of 382 | **101.5 s** |

The seed's scores came steadily from 10 s after its last fault, and two were under a second late.
It ran a third time, unchanged, at `708d9f4`, free to use all 32 cores but beside thirteen scenarios of the outside check. It got about 6.6 cores and passed:
54 of 54 scored, nothing wrong or lost, no promise broken, and drained 19.9 s after the last fault. No fix was aimed at it, so this does not undo the first run's failure.

`desk-private-faults.json` is meant for 32 cores, and its second run took 2,400 CPU-seconds. After the first run's clock had stopped, its ledger went on at about a tally a second
until the nodes were stopped. In the second, a stalled hospital held every seal for 80 s, and the 250 scores that had queued then came at about three a second.
All were proved, 90 were scored again over everyone, and every count matched the clear with its noise.

We take the cause to be too few cores, and found no other in the logs. That is an inference. A third run of `desk-private-faults.json`, unchanged, had all 32 cores but for
the end of the end-to-end tests, and passed: 382 of 382 scored, nothing wrong or lost, no promise broken, and nothing pending after the last fault. Its p99 was 78 s, and a member took 1,011 MiB.
That run was after the rest of this pass's fixes.

The search of these runs for stalls is in [S17](bugs/S17-unexplained-stalls.md).

## After the later fixes

These ran once each, on a machine whose load was about 110. The first two had 12 cores and were at `c67bbd0`. The rest had 10, and were at `426732b`.

| run | result |
| --- | --- |
| `training.json` | passed: 50 of 50 scored, and the job done. **It had failed on three busy cores** while the coin of P8 was added, with 18 scores pending and promise 7 broken. |
| `burst.json` | passed: 384 of 384 scored, and a member took 572 MiB. A run on three cores had been stopped after twelve minutes, with 116 scored. |
| `make test-final`, seed 2418581986 | passed |
| Fresh fault seeds 1906819604, 1751693505 and 1375718519 | passed |
| Fresh attacks on consensus, seeds 3121616189, 585197752 and 889471501 | passed |

`make test` ran three times beside work that kept every core busy, and each run found a bug: [C7](bugs/C7-lightgbm-on-busy-cores.md), the rest of [C4](bugs/C4-signals-at-a-start.md), and [C8](bugs/C8-a-full-disk-without-advice.md).

## Pass 2: attacks on consensus after L110 to L121

These ran one at a time, free to use all 32 cores, on a machine that other work kept very busy. The load is given for each run's start and end.
**No count was wrong, and nothing saved was lost. Two runs failed, both with 22 members.** Both workloads are now kept, and no limit or workload was changed.

| code | run | members | load | result |
| --- | --- | --- | --- | --- |
| `c9a298e` | kept attack 3580541801 | 22 | 46, 196 | passed |
| | fresh attack 3059204289 | 12 | 196, 344 | passed |
| | fresh attack 3631003402 | 4 | 344, 362 | passed |
| | fresh attack 3906401151 | 22 | 362, 515 | **failed:** promise 18, and a job's receipt came too late |
| | fresh seed 2582369189 | 7 | 515, 413 | passed |
| | fresh seed 754416235 | 7 | 413, 286 | passed |
| | fresh seed 746507467 | 12 | 286, 311 | passed |
| | fresh seed 894394982 | 4 | 311, 257 | passed |
| with L130 and L131 | kept attack 3580541801 | 22 | 547, 432 | passed |
| | fresh attack 925411982 | 22 | 432, 447 | **failed:** promises 7 and 20, with 23 of 59 scores and the job pending |
| | fresh attack 3708690742 | 12 | 447, 436 | passed |
| | fresh attack 53641648 | 12 | 436, 452 | passed |
| | fresh attack 486387438 | 22 | 452, 694 | passed |
| with L132 too | attack 3906401151 again | 22 | 451, 320 | passed |
| | attack 925411982 again | 22 | 320, 288 | passed |

**Seed 3906401151.** The broken promise was the checker's mistake, which is [L132](bugs/L132-a-lie-in-a-slow-block.md). The job had all its rounds on the ledger about 4 s before the clock stopped, and its team was still fetching its receipt.
With no fault in force, blocks took over a second each.

**Seed 925411982** got about three cores for 22 members and 12 hospitals. One block took 39 s. Seven liars and then six restored members left 16 to make a quorum of 15, so each step waited for nearly the slowest.
Three members' logs of votes still held its rounds from 3 on. Rounds 3 and 4 had no proposal, and the prevotes of round 4 took 7 to 8 s to come in. The restored members then asked for a skip, and round 7 decided the block in 2 s.
Nobody gave up a lock. Scores were still coming when the time ran out.

We take both delays to come from too few cores, which is an inference. The second run of 925411982 had no fix that was aimed at it, so it does not undo the first run's failure.

## Pass 2: after sealed tallies began to take turns

These ran once each and one at a time, free to use all 32 cores, beside other work. The load is given for each run's start and end. All passed, with nothing wrong, lost or pending, and no promise broken.

| code | run | members | load | scored | p99 |
| --- | --- | --- | --- | --- | --- |
| `ad16d02` | `smoke.json` | 4 | 148, 131 | 39 of 39 | 0.8 s |
| | `training.json` | 12 | 131, 118 | 50 of 50, and the job | 9.0 s |
| | fresh seed 69454992 | 7 | 118, 78 | 50 of 50 | 12.6 s |
| | fresh seed 1075602707 | 7 | 78, 50 | 53 of 53, and the job | 19.1 s |
| with R120 and R121 | fresh seed 3272223058 | 4 | 46, 51 | 56 of 56 | 24.6 s |
| | fresh seed 4153150938 | 4 | 51, 58 | 52 of 52 | 6.3 s |

## Pass 2: attacks on consensus after L143

These ran once each and one at a time, free to use all 32 cores, beside other work. The load is given for each run's start and end. All passed, with nothing wrong, lost or pending.

| code | run | members | load | scored | p99 |
| --- | --- | --- | --- | --- | --- |
| with L143 | kept attack 3906401151 | 22 | 58, 114 | 56 of 56, and the job | 30.6 s |
| | kept attack 925411982 | 22 | 114, 318 | 59 of 59, and the job | 35.5 s |
| | fresh attack 2487266510 | 12 | 318, 321 | 53 of 53, and the job | 14.6 s |
| | fresh attack 3385368951 | 4 | 321, not taken | 52 of 52 | 14.2 s |
| with L150 and L152 too | kept attack 3906401151 | 22 | 168, 257 | 56 of 56, and the job | 59.4 s |
| | kept attack 925411982 | 22 | 257, 223 | 59 of 59, and the job | 20.6 s |
| | fresh attack 2750494874 | 4 | 223, 179 | 54 of 54 | 8.9 s |
| | fresh attack 3054158670 | 12 | 179, 146 | 58 of 58, and the job | 13.6 s |

Package `consensus` also ran five times with `-race`: two copies at once on four busy cores, and then three on three. No race was reported, and **two runs failed.** One failure was [L153](bugs/L153-a-test-whose-nodes-fetch-no-block.md).

In the other, `TestRandomLinksWithstandLiarsInConsensus` reached its limit of five minutes at height 15 of 20, while blocks were still coming. It took 227 to 292 s in the other four.
Alone it takes 7 s without the race detector. With it, it took 29 s on four cores, 40 and 47 s on two, and 77 s on one, where it took 66 s without the fix of L143.
So we take the cause to be 22 nodes under the race detector on cores that other copies shared. The test is unchanged, and can fail again where it is starved like that.

## Pass 3: consensus and recovery

A fresh hostile reading went through `consensus`, most of `recovery` and `replica`, and CometBFT's state machine, gossip and transport. It found **no fork, no lost data and no crash,** and nothing wrong in the fixes of L112 to L153, X53 to X57 or X70.
It found two stops in how links are made, which are fixed: [L170](bugs/L170-a-link-that-outlives-its-node.md) and [L171](bugs/L171-a-liar-fills-the-ledger-port.md). Key dealing was only read, and how members note a restore was left out.

Random trials, which are not kept, ran real nodes of `consensus` in one process. Each link held back votes, parts or news at random, closes came and went, and nodes restarted, most often while locked. A trial had one of these too:

- f liars that signed any vote and proposal for any member, passed on honest votes as they chose, and then fell silent;
- one lost disk at a time, and at last f members dead;
- the loss of a quorum's disks, or of all but one, with a restore in the guide's order;
- among five members, one liar and one lost disk at a time.

After each spell of faults, every honest member had to get two more blocks within 75 s. Except after a quorum's loss, no honest member might sign twice or give up a lock, and no two blocks at a height might have enough precommits for the liars to decide them.

| code | members | trials | restarts | lost disks | result |
| --- | --- | --- | --- | --- | --- |
| before L170 | 4 | 160 | not counted | not counted | 17 stopped, which led to L170 |
| before it, with links closed 0.1 s ahead of each stop | 4 | 80 | 1,652 | 298 | all went on, within 39 s |
| with L170 | 4 | 96 | 2,012 | 337 | all went on, within 25 s |
| | 5 | 36 | 930 | 119 | all went on, within 24 s |
| | 7 | 24 | 390 | 118 | all went on, within 30 s |

A liar also sent 66,000 signed messages of every kind with wild fields, many for the next height, and nothing panicked. These trials had no replacement, no snapshot and no loss of power.

On whole nodes, before those two fixes, nine fresh attacks on consensus and four other fresh seeds passed, all with four members. With both, and seed 481516, the outside check's *flood*, *survivor-hiccups*, *most-disks-old*, *most-disks-lost* and *mayhem-of-4* held.

**One fresh attack on twelve members failed:** seed 2216913147, with 55 of 57 pending, and nothing wrong or lost. It had four cores that other work shared, at a load of 337, and its driver itself stood still for 14 s.
It ran with a first form of L171's fix, which counted callers on the same machine too. With the present form, on the same cores at a load of about 250, all 56 were scored. A run in between was stopped just after its start.
The first form was then run again, as the load fell to 85. All 56 were scored, and no member counted more than 11 of the 64 connections at which it refuses any. So we take the cause to be starvation, which is not proved.
Its workload is now kept, as `internal/lab/e2e/testdata/faults/2216913147.json`. That file was run once more, on four cores at a load of 54 to 99: all 56 were scored, and no promise was broken.
