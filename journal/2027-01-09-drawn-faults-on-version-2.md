# Drawn faults on version 2

## The problem
No drawn workload had run on fbc14d93, which has the fixes to recovery: [P1200](bugs/P1200-reports-from-lost-blocks.md), [P1280](bugs/P1280-vouches-from-lost-blocks.md) and [P1281](bugs/P1281-lost-words-blame-the-honest.md).

## The runs
Of 94 independent runs of `bench faults` on that code, 90 held. They scored 5,071 submissions, and none was wrong, lost or left pending.
Each workload ran once, three at a time on 32 shared cores, at a load of 16 to 195.

All seeds but the saved ones are fresh. To meet more recoveries, some were chosen before any run: random seeds whose workloads wipe more disks at once than their smallest roster can bear.
Operators signed a recovery in 19 runs, of which 16 held. Those are marked (R).

| family | held | seeds that held |
| --- | --- | --- |
| the first | 12 of 12 | 1193493149, 3945378190, 3837047891, 3234693432, 162864972, 3667827656, 2012557316, 1960925589, 544167858, 2834757596, 2180921291, 2278572298 |
| `--derail` | 11 of 12 | 201115381, 3273401649, 2485377952, 2865358163, 365377022 (R), 3738851998, 3863824272, 481812271, 1470987723, 771057114, 850782039 |
| `--changing` | 18 of 20 | 78117427, 4101727134, 603471568, 2692776846, 3832401035, 875252899, 2133896599, 519688382, 2392356882, 3730118288, 271907958, 4185618102, 3548268881, 165227584, 574554915, 1197861710, 671312348, 3142670984 |
| `--changing`, chosen for its losses | 30 of 30 | 1870538909, 4012500158 (R), 2472995827, 268464165, 4108193423, 3025479638 (R), 1029133222, 654602120, 2372087152, 3585490445, 59197306 (R), 2125421657 (R), 2445577931 (R), 91450475 (R), 682953364, 3098715688, 3239229873 (R), 1469229161, 733562109, 1409480466 (R), 387175731 (R), 3983484795 (R), 2323921208 (R), 2547373259 (R), 2882042411, 1641649199 (R), 1958133107, 466311861, 3534570982 (R), 4240556261 |
| saved workloads | 19 of 20 | 1017353016, 1285441611, 1147650428, 109, 13, 1532653565, 1582013114, 16, 17, 176068762, 18, 19, 2204918485, 2216913147, 3409677022, 25223875, 3859658402, 3580541801 (R), 925411982 |

## The failures
The first three had a recovery, and each has a cause that is [known, and remains](2027-01-08-why-drawn-runs-failed.md). The nodes' logs show that they did as promised, and that the checker expects too much.
The fourth had no recovery. It is new, and the product's. None was run again.

| workload | what showed | cause |
| --- | --- | --- |
| `--changing`, 3348800918 | Promise 7: nothing was saved or published from 27.6 s to 58 s, where 30 s are allowed | Two of seven members came back empty at 27.5 s, and a third was wiped at 29.5 s, before they could vote. Four were left, so the ledger stopped and said why (promise 35). The third returned at 46.5 s, operators signed from 50 s, and submissions were saved at 58 s. The checker's `untilJoined` took the first two for healed, since all were up for over a second |
| `--derail`, 3437941970 | Promise 114: 35 scores stayed ranked apart | hospital-11 lost its folder while the ledger was stopped, and started 4 s before the recovery. It could not rule a fork out, and retired its records (promise 291). The checker counts it as back, and the benchmark plays no operator who would add `report = true` |
| saved, 3906401151 | Promise 114: 51 scores stayed ranked apart | Likewise, with hospital-05 and hospital-06, which lost their folders about 2 s after the recovery |
| `--changing`, 483821205 | Promise 114: 21 scores stayed ranked apart, and none was scored again from 44 s to 107 s | hospital-02 lied for 4 s, and members then put its proved reports off for about 76 s ([S1320](bugs/S1320-a-short-lie-holds-second-scores.md)) |

So `make test-faults` can fail on a saved workload, whenever the losses in 3906401151 lead to a recovery. 3348800918 and 3437941970 were not added to the saved ones, since there is no fix to go with them.

## What these runs do not show
The benchmark's operators sign only plans that give nothing up, and nobody brings entries from lost blocks. So the runs show that honest work goes on under the new checks of generations, and not that replays are refused.
No run used `--tap`, so members' decrypted traffic was not searched for plaintext.

## Beside them
**A test that depended on the scheduler.** In a whole run of `make test` on this code, `api.ARequestIsChargedForWhatHasComeAndEndsIfItStalls` read an empty refusal. A member gives a refusal 125 ms and then resets the stream, to keep its bound on refused calls.
The test now makes the same assertions on a fake clock (aa0dbd21). An independent check reproduced the failure with a pause, and both forms of the test caught the same six mutations. By reading, a client retries after a reset, but sooner than it was told to.

**A port that was claimed and in use.** The next whole run failed in a test's set-up, which could not listen on a port that it had just claimed. A process that starts while the port is being tried holds that socket until its exec.
`local.AClaimedPortIsFreeAtOnceWhileProcessesStart` failed 20 times in 20 without a fix. With Go's lock on forks held, it still failed once in a whole run. So the socket is now shut down, which ends every copy's listening.

**Still open: a half-cut hospital was left out.** In one of the first four whole runs, `e2e.AHospitalThatReachesTooFewMembersForItsFragmentsStillCounts` failed. The hospital reached eight of twelve members, and after 4.1 s a score was published without its cell.
We guess that on crowded cores its turn to whole reports came after its lease had run out. The cause is not confirmed, and nothing is fixed. The test is unchanged and unmarked, so it can fail again.
That guess was wrong: see [F240](bugs/F240-a-hospital-that-follows-only-cut-members.md), which is fixed.

**An upgrade, tried as a new user would.** Version 1's scores, receipts, 106 links and folders opened whole, and 36 pending submissions were scored. The quick start, the tutorial and `make demo` worked as written.
Figures that a page derives from an old noisy score can move, such as 100 false alarms in 1,000 patients to 92, which the changelog now says. `challenge show` forecast a sample of "about 1,828" where scores had 1,829.
Version 2's stored files hold no recovery, and it has no simulated ledgers stored as version 1 has.
