# Pairs and masks among faults

## The problem
[Changes among faults](2027-01-08-changes-among-faults.md) left pairs and masks out of every drawn workload, and its upgrade met no lie, withdrawal, second score or recovery.

## What was built
`e2e.TestPairsAndMasksAreExactAmongDrawnFaultsAfterAnUpgrade` starts from version 1's stored consortium, and upgrades it among kills and pauses. Then 42 single models and pairs go to three challenges: one with noise and sampled proofs, an exact one, and one of masks.
Meanwhile patients withdraw, a worker helps, four members become seven, disks are lost, members and hospitals lie, proofs fail or hang, and the teams' line may be narrow. One seed in three has a recovery. Every first and second score is counted again in the clear, with its noise, and the ledger is audited.

    go test ./internal/lab/e2e -run PairsAndMasksAreExact -drawn-seeds 17,4711

| option | why, or why not |
| --- | --- |
| A fourth family of `bench faults` | It has the history checker, but its player and judge know neither pairs nor masks, and it cannot start from version 1 |
| **An end-to-end test that draws** | It has all of those. It checks results and the audit, but **not the checker's promises of order and time** |

A planted bug was caught: a withdrawn patient who stays in a pair's totals of masks. The failures while it was being written were all the test's own.
Losses over several classes are still in no drawn workload.

## The runs
All were on 32 cores that were shared, at a load of 150 to 1,400. Of 61 runs, 53 held.

| code | seeds that held |
| --- | --- |
| b4cd7b1a | `--changing`: 1948188151, 750332157, 2972663790, 3077375190, 135383495; the first: 2864716540, 2917880647 |
| 1933b9ce | `--changing`: 2274761204, 884544298, 3165230957, 68788695, 3231012017, 1787586219; the first: 1270826687; `--derail`: 2135958754 |
| c9550332 | `--changing`: 519201728, 2122782608, 3599455479; the first: 2559891664 |
| 1d6fc314 | pairs and masks: 202929696, 2511695585, 374197433, 1726417836, 408382357 |
| 097f97ec | `--changing`: 2877306395, 3342362790, 2414159195; pairs and masks: 4035840650, 1699241878, 362846816, 4279148059, 3573517950; the first: 1671885177 |
| 01031b1f | `--changing`: 1467055130, 1115065041, 4186608898, 2447892292; pairs and masks: 3297649547, 4135402930, 2230123828, 429449533, 4236524483, 2929645033, 1897770659, 1385773034, 2667966057; the first: 978601570; the upgrade: 0, 1, 2, 3; `--derail`: 3383101520, 1001024410 |

| seed that failed | what showed | what was seen of its cause |
| --- | --- | --- |
| the first, 761275014, at b4cd7b1a | Promises 7, 26 and 114; nothing wrong or lost | Six of 12 members were without a vote at once, after rollbacks, so a recovery was needed. The three hospitals that had lost their folders then retired their records (promise 291), so no second scores came |
| `--changing`, 4038316208, at b4cd7b1a | 3 pending, and a change unfinished; nothing wrong or lost | The machine stalled: the player's own log stood still for 23 s, and blocks came 2 to 5 s apart |
| the first, 2182352220, at 1933b9ce | Promise 114; nothing wrong or lost | Two of four members were rolled back in a row, so a recovery was needed. A hospital that was wiped meanwhile logged that it had retired its records (promise 291) |
| `--derail`, 693371810, at 1933b9ce | Promise 7, and a job unfinished; nothing wrong or lost | Four of 22 members were rolled back 3 s after six others had come back, which left nine without a vote until a recovery. The ledger shows that the job's last round came 16 s after the player had stopped waiting |
| pairs and masks, 648471557, at 1d6fc314 | A hospital exited | Its folder was deleted by mistake during the run. The seed then held |
| `--derail`, 630471701, at c9550332 | Promises 7 and 20; nothing wrong or lost | Four of 12 members were without a vote, so a recovery was needed. Nine members then logged nothing for 19 s while they started again, where other runs took 5 s in all. **Why is not shown:** large folders were being deleted on the same disk |
| `--derail`, 630471701 again, at 097f97ec | Promise 7; nothing wrong or lost | After all were killed, members took 17 s to be up, beside a benchmark of higher priority. So one had no vote yet when three more were rolled back, and a recovery was needed |
| the first, 2480450141, at 01031b1f | A member exited; nothing wrong or lost | Its log says "pthread_create failed: Resource temporarily unavailable", so the machine gave it no thread |

Five of those failures have one shape. The generator leaves no time between two losses of members' disks, and the checker expects a member to have its vote back almost at once. On a busy machine it has not, and more than f are then without one.
Neither was changed, and none of those seeds has been run on a quiet machine. Apart from the table, pairs and masks held for seeds 1 to 4, 1703830796, 309187425 and 587512761, before failing proofs were drawn.

## Tests that had failed under load
To bring a failure back, each process of a test was stopped at random, for up to 4 or 5 s.

| test | whose fault | what was seen |
| --- | --- | --- |
| Logs that a liar filled | The test's, twice | It hung for its whole five minutes, as it had before. Once a member had hung up on the silent script, which never dialled again. With that mended it still hung, "at height 10, while the members are at 11": three seconds without a look had passed for three without a block. Both are fixed, and no limit changed. 42 of 42 then passed under the same stalls |
| Recalled locks | Not shown | 18 of 18 passed under stalls. They found their height in the same faulty way, which would explain the first prevote that never came. That is an inference |
| A hospital that has stopped lying | Neither: it needs free cores | Beside a twin with no lie, the longest waits were 37.5 and 38.6 s, 6.6 and 5.8, 18.5 and 4.1, and 29.5 and 27.3, at a load of 340 to 1,100. In the third pair nothing was scored for the first 14 s, while the twin's start took about 10 s longer than usual. Unchanged |
| Starting from a snapshot | Neither: its limit is by the clock | Under stalls one start took 33 s, though the liar was never asked for a part: the member was stopped for 7 s, and a block took 11. Without stalls it passed twice. Unchanged |
| `join` | Not shown | 24 of 24 passed with the race detector, in 26 to 90 s at a load of 200 to 500. The failure's log is lost |
| Thousands of hospitals | Probably the product's | Five runs peaked at 947 to 993 MiB of the 1,024 allowed; 1,179 did not come back. Go's memory limit was seen at 905 MiB, above the ceiling of 832, since it follows what is live. Not fixed |

## Second readings
| read | found |
| --- | --- |
| The fixes of P781, P800 and P803, and gossip to a member that is far behind | Nothing. They were only read |
| The fixes of P801 and P802 | [P961](bugs/P961-a-summary-sets-its-time-to-load.md) and [P960](bugs/P960-second-scores-under-an-outgrown-key.md) |
| Most of the tests and judges that changed from f6244c59 to 07b9117b | Four are less strict: two tests of claims allow one more stall time; the mixed simulation excused S804, which is now fixed; `test_compare.py` has wider limits with noise; and the checker judges liveness only while every roster has a quorum |
| P780's fix | Nothing. With the seed planted as zeros, the worker's test fails |
| One sumcheck, sorted forests, and the prover's quicker steps | Nothing. Soundness, hiding and the bounds against overflow were checked by hand. `inference.TestTheLargestSidesOfASortedForestAreProved` is new |
| S804's fix | Nothing. `cohort.TestNoHistoryOfADwindlingPanelExposesAHospital` is new, with 1,500 histories |
| Abridged reports, S740, S820, S821, padding by shapes, finals in batches, transfers in parts | Nothing. Replaced tests are as strict as before |
| Notes that give way (R101), halved answers of narrow strips, a small hospital's check of its own proof | Nothing. The mixed simulation now also excuses a split board whose cohort needs a hospital that has left for good, which is less strict |
| That simulation, once 2f4399aa has the hospital return | It makes the old demand word for word, after the return. While the hospital is away it still excuses a board for which the rules' search finds no cohort, where the old demand cannot always be met. The usual worlds and 100 fresh ones passed, with 66 returns |
| S822, S903 and P981 | Nothing. They were only read |
| A newcomer's log in a drawn run | [X962](bugs/X962-a-false-alarm-after-a-recovery.md) |
