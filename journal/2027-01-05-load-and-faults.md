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
