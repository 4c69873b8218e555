# Older figures from one machine

These stood in [the page on performance](2027-01-05-performance.md#one-machine) until [ordinary models needed no child](2027-01-04-native-models.md). Each is of the commit that it names.

Alternating runs on an idle machine of 32 cores without IFMA, three of each. No score was wrong or lost, and each covered
every hospital. A star marks a run from which the host's other tenants took more than 90 core-seconds.

With `--seed 417`, which no earlier run had used:

| workload | figure | baseline, `24a5550` | `4622339` | target; aim |
| --- | --- | --- | --- | --- |
| `desk.json` | p50, s | 34.2\*, 17.7, 10.6 | 0.95, 0.91, 0.91 | |
| | p99, s | 63.3\*, 44.0, 24.5 | 2.65, 2.30, 2.30 | 4; 2 |
| | read p99, ms | 5,676\*, 4,067, 996 | 85, 65, 58 | 250 |
| | CPU for a score, s | 17.0\*, 14.7, 13.5 | 7.0, 6.6, 6.7 | |
| `burst.json` | scores an hour | 7,792, 8,034, 8,510 | 20,510, 21,204, 16,912\* | 16,000; 24,000 |
| | CPU for a score, s | 14.4, 14.1, 13.3 | 5.3, 4.9, 6.1\* | |
| | the same, against scoring in the clear | 7.8, 7.3, 6.9 times | 2.81, 2.50, 2.71\* times | 3; 2 |
| | a member, MiB | 3,344, 1,517, 1,904 | 744, 660, 640\* | 1,024 |

Every run of `4622339` meets the targets, and none the aims. **With the file's own seed, `9c75cb3` missed 4 s in one run of
three.** [journal/2027-01-04-desk.md](2027-01-04-desk.md) has what we tried.

| `desk.json`, seed 2 | `164fc02` | `9c75cb3` |
| --- | --- | --- |
| p50, s | 1.26, 1.19, 1.19 | 0.99, 0.92, 0.90 |
| p99, s | 4.79, 4.32, 3.75 | **4.30**, 3.20, 3.27 |
| read p99, ms | 89, 64, 50 | 93, 72, 64 |
| CPU for a score, s | 7.9, 7.7, 7.5 | 7.6, 7.3, 7.2 |
| core-seconds that the host held back | 50, 20, 4 | 27, 6, 2 |

And before votes were pushed to peers:

| `desk.json`, seed 2 | `164fc02` | `76c3eb4` |
| --- | --- | --- |
| p50, s | 1.22, 1.45\*, 1.28 | 1.12, 1.34\*, 1.26 |
| p99, s | 3.89, 6.42\*, 4.16 | 3.98, 7.19\*, 4.91 |
| read p99, ms | 57, 140\*, 72 | 76, 147\*, 107 |
| CPU for a score, s | 7.6, 8.1\*, 8.0 | 7.7, 8.3\*, 8.1 |

Earlier, with the files' own seeds. The baseline's first run shared its host with other work.

| workload | figure | baseline, `24a5550` | `d181460` | target |
| --- | --- | --- | --- | --- |
| `desk.json` | p50, s | 18.4, 10.3, 6.6 | 1.17, 1.17, 1.13 | |
| | p99, s | 46.6, 35.0, 28.8 | 4.07, 3.95, 3.58 | 4; one run misses it |
| | read p99, ms | 1,698, 1,461, 1,136 | 48, 54, 53 | |
| | CPU for a score, s | 16.9, 15.3, 14.5 | 7.4, 7.4, 7.3 | |
| `burst.json` | scores an hour | 7,099, 7,597, 7,877 | 17,903, 17,646, 17,149 | 16,000 |
| | CPU for a score, s | 15.9, 14.9, 14.4 | 6.2, 6.2, 6.4 | |
| | the same, against scoring in the clear | | 2.75, 2.70, 2.90 times | 3 |
| | a member, MiB | 1,248, 2,004, 2,715 | 796, 824, 783 | |

`desk-faults.json`, in single runs, had a p99 of 74 s and coverage of 0.926 at `dfe5048`, and, on a shared machine, 97 s and 0.987 at `2a4fe3b`
and 95 s and 0.986 at `9c75cb3`. In one burst at `dfe5048`, the hospital with about 50,000 records in each challenge peaked at 125 MiB, without its sandboxes.

`burst.json --seed 70104` against `833ab68`, in alternating runs on the idle machine, **misses its target of 1.5 times the scores an hour, with 1.18.** No promise was broken.

| | `833ab68` | `26185e3` |
| --- | --- | --- |
| scores an hour | 16,859, 18,318, 19,168 | 17,826\*, 21,697, 22,562 |
| CPU for a score, s | 6.2, 5.7, 5.5 | 5.6\*, 4.9, 4.7 |
| the same, against stock ONNX Runtime in the clear | 2.3, 2.2, 2.2 times | 2.1\*, 1.9, 1.9 times |
| the same, against our own fastest evaluator | | 10.7\*, 10.1, 10.2 times |

Earlier, on virtual machines of 8 cores with IFMA, one pair on each:

| scores an hour | `833ab68` | `a324ca1` | |
| --- | --- | --- | --- |
| first machine | 9,103 | 13,029 | **1.43 times** |
| second | 5,895 | about 6,700 | **1.13 times**; other runs overlapped the check of its scores, and we stopped it |
| third | its disk filled | 9,450 | broke promise 7; [what changed](2027-01-04-capacity.md#two-runs-that-broke-a-promise) |

With proofs of inference, the desk's p99 at `d6757d1` was 24.8 s without IFMA, its p50 12.3 s, and a score took 24.1 CPU seconds. With noise too, the run was not done in the 330 s that we allowed.
