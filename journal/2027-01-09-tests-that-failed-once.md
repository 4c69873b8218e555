# Tests that failed once

Each failed in one run of the whole suite on 32 cores, and passed in the others. They belong with K35.

| test | what it said | cause | change |
| --- | --- | --- | --- |
| `e2e.TestEveryKindOfPendingWorkOutlastsAnUpgrade`, from version 1, at `ecaa7a45` | Not kept: the suite printed only its name. | Not known. It then passed 20 times of 20 at that commit and 28 of 28 at later ones, four at a time on eight shared cores. That commit lacked the fix of F324, which this test's images could meet. | The suite now prints what a failing test said. |
| `e2e.TestOneLiarCannotMoveTheLedgersTime` | The scripted liar never heard one member's vote. | Not shown. Members hang up on a link that is silent for 3 s, and this liar never dialled again. | It mends its links, as in other tests. |
| `e2e.TestAPatientWithdrawsAndScoringGoesOn` | The ledger changed during a withdrawal. | By reading, the memo that goes with a report can come after its score. | It waits for the ledger to rest first, and watches for 3 s after the withdrawal. |
| `cli.TestScripts/own-files`, under the race detector | `up` had not enrolled five hospitals in a minute. | Not shown. The load average was near 200. | A script waits up to five minutes for a command's output. |
| `e2e.TestAHospitalThatHasStoppedLyingHoldsNoScoreUp` | The longest wait was 17.9 s, against 15. | Not shown. The load average was near 300, and on three cores it takes 16 s. | None. |
| `e2e.TestNoSettingsLetAHospitalSpendItsRecordsAgainAfterAFork` | The members were in two generations. | [F790](bugs/F790-a-late-block-splits-a-recovery.md). | None. |
| `e2e.TestTheConsortiumGoesFromFourToSevenToTwelveAndBack` | A team had used its 20 submissions. | The test's last submission was not counted, and the number before it depends on timing. | A new team sends it. |
| `operator.TestAHospitalCanJoinANewChallengeAfterADisaster`, and its sibling that leaves `report = false` out, in the same minute | A hospital had not stopped within 60 s of the recovery. | Not shown: the script keeps no logs. It signs at once, so F790 would fit. Other tests had every core busy, and alone both took 36 s in all. | None. |
| `operator.TestUpStartsAgainAfterARevocation`, in that run too | The first `up` was not ready in 45 s. | Not shown. Alone the whole test took 13 s. | None. |

One of the two `e2e.TestEveryKindOfTargetIsScored` tests also failed once at `2722f81d`, with its message lost, and then passed 20 times.
