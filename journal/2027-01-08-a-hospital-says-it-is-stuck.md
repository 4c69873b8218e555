# A hospital says that it is stuck

## The problem

[A miss](2027-01-08-deadlines.md) took three parties. The hospital said that it needed no time, a quorum said that no report was arriving, and the ledger kept those words in step.
None named a report, so each guessed at progress in its own way. That gave [S285](bugs/S285-a-hospital-that-reaches-too-few-members.md), [S626](bugs/S626-words-that-make-no-miss.md) and [S740](bugs/S740-other-reports-renew-the-lease.md).

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Members and the ledger ignore reports on later tallies, as S740 first proposed | On a narrow line, the oldest report can be queued behind later ones that were made sooner. That healthy hospital would be left out. |
| A hospital holds back other reports while one has no coin | It adds a fourth guess, and leaves the hospital out of scores that it can serve. |
| **The hospital names the report, and members say nothing** | Chosen. |

A miss always needed the hospital's own word, so the members' word protected nobody from a liar. It only told an honest hospital's slow line from a cut one.
The hospital can do that itself, if a member that is getting its bytes says so. That is one unasked pong a second, and only while a reply is overdue.

Two things keep the members' own trouble from being blamed on hospitals. A hospital first gets an ordinary sign of life ordered, and must still be stuck 2 s later. And the ledger still wants three quarters to have reported.

## What it gains

A miss is one field, heeded or not in the block that has it. Nothing is kept in step or taken back, and `unreachable` has one meaning again.
Of hand-written code outside tests, 312 lines went and 222 came. The ledger's part is about 50 lines shorter. Claims, pace and late reports are as they were.

## What it does not do

A hospital that lies, or whose prover hangs, does not say that it is stuck. It looks like a slow one and costs one stall time, as before. In `desk-stall.json` the reports are made and are lost on their way out, which the node notices.

## What the slowest scores of `desk-stall.json` wait for

With 99 scores, its p99 is the slowest one. Score by score, in three runs of the old code on an idle machine with IFMA, where a small model took 0.7 s:

| when | wait | for |
| --- | --- | --- |
| the first score of the stall | 5.2 to 5.8 s | the miss |
| the next minute | 1.3 s | members, who held checked reports for the hospital ([S820](bugs/S820-members-wait-for-a-hospital-that-has-missed.md)) |
| after the return | up to 3.4 s | cores, which some 70 second scores of all 40 hospitals share on one machine |

These runs are of the new code. Each had first call on its cores, on a machine with a load of 200 to 470, and is one run. None had a wrong or lost score, or broke a promise.

| code | cores | seed | p50 | p99 | the first score of the stall |
| --- | --- | --- | --- | --- | --- |
| the new miss | 16 | 9101 | 1.75 s | 4.80 s | 4.8 s |
| with S820's fix, and two second scores at once | 16 | 9101 | 1.73 s | 4.83 s | 4.8 s |
| with S820's fix | 11 | 917342 | 6.25 s | 15.6 s | 14.7 s |
| with S820's fix, and two at once | 11 | 917342 | 3.12 s | 11.8 s | 10.2 s |
| with S820's fix, built without AVX-512 | 32 | 917342 | 1.57 s | 5.72 s | 5.1 s |

That seed had given 20.1 s on a busy host without IFMA. Other work had also made reports cheaper since, so the last row does not show what this change gains.
S820's fix took a lone small model from about 1.4 s to 1.0 in the first pair.

## What failed

We expected that beginning two second scores at once, and not eight, would shorten the waits after the return (`b308ee07`, reverted). On 16 cores the longest of those was 4.7 s against 4.4.
The pair on 11 cores shows nothing: its two sides already differed twofold before any second score had begun. We infer that a hospital's own scheduler runs few at once anyway.

A hospital that was cut off from four members of twelve cost the first score 10.5 s in one run at a load of some hundreds, where the old miss once took 7.8. It now looks just after a ping is overdue, and not just before. One later run took 7.1 s.

## How it was checked

The mixed simulation played 2,930 fresh worlds on the final rules: 150 to 450 of each kind, and 40 with a final of over 128. One failed, with seed 777046870291.
Its board was split and had no cohort, since one hospital had left for good, and the excuse took that one for present. The excuse now counts it as away.
[An independent reading](2027-01-08-pairs-and-masks-among-faults.md#second-readings) found that less strict, and the replaced tests of a miss as strict as before.

The old demand was wrong in general. With two cells of five, one hospital revoked from the first and one away from the second, every sum exposes somebody (`cohort.TestNoSumIsSafeOnceEachOfTwoSmallCellsLacksAHospital`).
So the hospital now returns once the ledger is at rest, and the old demand is made then, with every other check at rest, which such worlds used to skip. That seed's board is mended within ten blocks of the return.

In that world, though, it is the rule that falls short. None of the 1,024 possible patches passes its own two checks, which are sufficient and not necessary.
Yet 569 of those sums pass the audit's test of K and the checker's of 75%. Whether they are safe in every modulus was not checked, and the rule was left as it is.
