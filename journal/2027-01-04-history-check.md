# The history check, after noise, samples and second scores

2027-01-04. One day brought bins, noise, proofs on a sample, streams, quick absence, second scores, overruns and setting aside.
This entry has the check of all that under faults: what the checker had missed, what it then found, and a reading of each changed fault test.

## What the fault runs did not cover

- **Only one seed in sixteen** had noise and a sampled proof in one challenge, which is what a real challenge has by default. Now about two in five do, and a test
  wants every kind of fault to occur in such a seed. The first failure below came from one of the first three such seeds that we ran.
- **Nothing checked the noise itself.** `wrong` draws each hospital's noise again with the product's own code, so noise that was too narrow, or the same in every score,
  would have passed. The checker now takes the true counts from the published ones, and tests what is left (promises 82 and 88). It also works out widths and costs again (82, 85), and wants a new coin each time (83).
- **Nothing wanted a second score to come.** Seeds 2204918485 and 3409677022 passed with 15 scores and one score still ranked apart at the end. That is now promise 114.

## A hospital that had lost its coin held a tally for ever

Seed 1285441611 broke promises 7 and 20, under a load of about 150. Two hospitals committed to false results for three seconds. When they stopped, members rightly
refused a coin for their true results. No cohort could leave both out, so the tally waited for ever. Every second score needs every hospital, so those met this far more often.

| option | why not, or why |
| --- | --- |
| excuse such tallies in the checker | a fault of three seconds, such as bad memory, would still cost a team its score |
| give a second coin | each one doubles a liar's odds, and one coin is what the bound rests on |
| begin the tally again | a second lie stops it again, and clients wait on the first one's id |
| **let the hospital prove every record** | needs no coin and no block, and the engine does it already |

Our first version of that was unsound, which no test showed. A hospital could lie, look at its sample, and tell the truth under an exact proof whenever the sample would catch it.
That is the free way out that going absent gives, and the bound only pays for the absent that it can see. So vouchers now say whether a report lacks its coin, the seal counts those reports,
and the bound counts them as absent. A receipt with more of them than its seal says fails.

Meanwhile the ledger had learnt to stop asking a liar for a second score, since it could not have delivered. Seed 176068762 then broke promise 114, with seven scores left apart.
The ledger asks again now, wherever an exact proof fits.

**Still open:** a hospital with more records than one proof has room for cannot do without its coin. If it lies on a tally that needs it, that tally waits for the members. No generated workload is that large.

## Each change to a fault test since `833ab68`

| change | as strict? |
| --- | --- |
| The flood test pauses two members until a model is told to wait | Yes. Every assertion is kept, and with the limit on a team's models taken out it still fails, at that wait. |
| Quick absence | Yes. The checker's promise 14 has no allowance for it. The end-to-end test keeps its assertions, once for the plain silence and once for a lost link. |
| Second tallies need no vouchers and take no quota | Yes. Promise 110 ties each to a first tally that did both. |
| Second tallies are left out of promise 7's wait for a seal | **No:** nothing took its place. Promise 114 does now. |
| A submission that f+1 members set aside is excused from 7 and 20 | **No:** no workload has an operator do that, so a member that did it unasked would have passed. It now breaks 2, unless faults come from outside. |
| The cheating hospital changes every record's result, where it had moved a bias a little | **No,** for exact proofs: a check of any one record would have caught it. There it now changes a single record. |
| The simulation lets a second tally wait on a proven liar | **No:** restored, with the fix above. |
| Promise 4 holds a score with noise only to the noise's bounds | Yes. Exact scores are compared exactly as before, and `wrong` compares the others exactly. |
| The verifier remembers checked sums, and promise 19 uses it | Yes. A sum is found by a digest of every record that was read, feature commitments included, and of the model. Each further receipt's reports are held to the sealed hashes, by the checker too, and its signatures and shares are checked anew. |
| `checkAgreement` counts first scores | Yes. Their number is exact, and each member's rows must begin with the last one's. |
| Promise 23 expects proofs of more models | Stricter. |
| The tests of uploaded feature commitments are gone | So is that call. `ledger.NoSeatCountsWithoutItsFeatureCommitments` refuses missing and malformed ones at enrolment. |
| Promise 91 accepts a report with no coin, from the fix above | Only from a hospital that had lied, and only if the seal counts it. The hospital that asks for second coins keeps its exact proofs back, so it must still be in no cohort. |
| `TestInferenceIsProved` wants two lies on record, where it wanted one | Yes. The liar is now asked for the second score too. The count is still exact, the second lie's author and tally are checked, and the audit must bear out both. |

The rest are renames, or the same calls on the new streams. No scenario file that existed then has lost a line.

## The runs

All were on 8 cores of a shared 32-core machine, three to five at a time, with a load of 30 to 450. Of 105 runs, five failed.

| code | runs | failed |
| --- | --- | --- |
| from `a324ca1` until both fixes | 30 | 1285441611 and 176068762, as above. Both are kept, with the two that had left scores apart. |
| `1d5f2b9` and `df61417` | 13 | 3217495408, 1689199807 and 2751795734, when the machine's disk filled up |
| `b08f184` | the 10 kept seeds, those three, and 14 fresh ones | none |
| `4026c7e` | 15 fresh | none |
| `162294b`, by `make test-faults RUNS=10 AT_ONCE=5` | the 10 kept seeds, and 10 fresh | none |

On the full disk members stopped and said why, as promise 33 wants, and the benchmark rightly counts that as a crash. We ended two of those runs by hand, and changed nothing for them.
Among the runs at `b08f184` and `4026c7e`, 19 had noise and a sample together, and those had all 15 kinds of fault between them.

- At `b08f184` the fresh seeds were 27084206, 2191173847, 4257005060, 1343056899, 1469974988, 13859820, 4027527782, 2934887427, 3972210774, 1907491523, 1253021319, 3756178379, 1369948125 and 3810622216.
- At `4026c7e`: 2696250248, 1053684058, 1216744226, 1857745993, 2090058440, 2783010767, 4086392006, 3096486789, 2697244451, 1578868975, 2084955847, 2184047177, 945890137, 3199364999 and 2558176605.
- At `162294b`: 2565452025, 1433021276, 3391698976, 3731877931, 4195622665, 2287262664, 2726354342, 3861173344, 3825480352 and 3744576015.

At `b08f184`, `make test-planted` caught all 37 bugs, six of them new, and found nothing in the build without one. An earlier run of it lost seven cases to the full disk, and passed the others.
`make test-final` passed on seed 3365480455.

## The check again, after the last fixes

The code was `9120191`. The check was made independently of that code, and of the check above.

### A second reading

| change | finding |
| --- | --- |
| An exact proof in place of a coin (`3a7b733`, `1d5f2b9`) | It gives no further try. An exact proof hides no lie, so the only gain is to leave the sample after seeing it, and the bound sums over every set that does so. A quorum has over f honest vouchers, so liars cannot lower the seal's count. Being asked again brings no new coin. |
| Promise 91, and the rogue that keeps its exact proof back | As strict about second coins: a report with one is still sent, and would be found in a cohort. The excuse is a little wide, since any kind of lie earns it. |
| `rescoring.txt` | As strict. The debt is still exact, and the tally must now be sealed too. |
| Busy members who leave proofs of inference to others | Five excused and three liars are one short of a quorum. A handover keeps the roster's size, and excuses nobody on older tallies. |
| `TestLongProofsGoOneAtATimeAndYieldToAShortOne` | As strict about what is promised. It runs the real path, and bounds the short proof's wait in place of a split of cores that is gone. |
| `TestOnlyAFullQueueTurnsSubmissionsAway` | **Weaker.** It no longer set the whole queue's length, and passed with a bound of 128 on that put back. Since `9120191` that bug fails it. |
| `broadcaster_test.go` | The same cases and limits, and two more tests. A good delivery is now timed to the quorum's last acknowledgement, so its return is only held to a minute. |
| The `stall` rogue on streams | As strict. Members still get no report. |
| The order of locks in the test of power loss | As strict. No assertion changed. |

Left as it is: a replaced member's word that a report lacks its coin stays in the count. That can only raise a bound.

### The runs

**All 10 kept seeds and 46 fresh ones passed,** each once, alone on a virtual machine of 8 cores, in 45 to 71 s. The fresh ones were:

3685290197, 1467890896, 3870941817, 1713649917, 4021959602, 822821949, 230108846, 1986247730, 2967478653, 4107755471, 3397661238, 1528042367, 2907372503,
2597626544, 2928832519, 3123624483, 1348265264, 2600439996, 1548011702, 2363580621, 3367289410, 765485204, 3691959821, 923322436, 2147521793, 2589702692,
3345215990, 2743785066, 4067400941, 966346854, 2492689708, 568803514, 1758089380, 1800563921, 3960844662, 679197350, 3623238971, 3518908964, 335006371,
3211697021, 2910520868, 724825849, 575196097, 4267835727, 552669319, 3959499778.

Two more runs were on 18 virtual machines: 12 members, 20 hospitals with a million records, a sample of 8,000 and noise, 100 submissions in 100 s, and a hospital
that cheats for 10 s (seed 14216486). With faults from outside, the checker skips promises 7 and 14.

- The first passed, with a p99 of 8.9 s, but we missed its start and played no fault from outside.
- In the second, three members and three hospitals were cut off at 12 s, and the members were split seven to five from 24 to 34 s. Five lost power from 44 to 50 s, and the other seven from 66 to 73 s.
  It passed: all 100 were scored, with none wrong or lost and no promise broken. The p99 was 11.5 s, and 26 scores were scored again.
