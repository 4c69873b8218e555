# A deadline for each report

## The problem

A hospital that gave signs of life and delivered nothing stopped every score for the stall time. `desk-stall.json` had a p99 of 65 s at version 1.
The aim was 10 s, without leaving out a hospital that is only slow. In a rush the largest can be tens of seconds behind, and on a narrow line one report takes seconds to send.
We also hoped that one rule could replace those on absence, pace and overruns.

## What was tried

**A shorter stall time** was not built. No one length is both under 10 s and over an honest hospital's longest report.

**One deadline from cost and backlog** was built roughly, in `649a1ab8`, and reverted. A delivery earned only its admitted cost and 250 ms, claims of overruns and the count of stalls
were gone, and a miss dropped the hospital's whole cell.

| test | result |
| --- | --- |
| the mixed simulation, 23 worlds | a healthy hospital was absent in 20, and was left out of a final in 2 |
| a hospital that had delivered 14 reports in 56 s | it was left out |
| one of 40 that delivers every 59 s | the last of 40 scores still waited 38 minutes |

The ledger knows a model's cost, but not a hospital's cores, its other work or its line. So one allowance was too short for slow hospitals and too long for one that drips.
Only that one setting was run.

**Asking those who know** was chosen. A hospital knows whether it is still computing, and members know whether bytes are arriving. A deadline is missed only if the hospital needs no
more time, a quorum has had no report from it for 5 s, and three quarters of the others have reported. It later became a part of [the lease](../docs/reference/protocol/cohorts.md#leases).

A miss is cheap to cause and a split is for good. So misses get no patch, and may make only half of a panel's splits: 3 of 7 among 40 hospitals, and none among fewer than 3K.
To drop the whole cell instead would spend no split, but a panel that has never been split has only one cell.

## What it gains

On the rules alone, the first score waits 4 to 5 s instead of 60, and later ones do not wait.

`desk-stall.json`, seed 47, ran on 32 cores that were shared with other work.

| code | the machine's load | p50 | p99 | checked |
| --- | --- | --- | --- | --- |
| the deadline, before the prover's last changes and early starts | 50 to 210 | 6.9 s | 25.6 s | no: stopped by a time limit |
| the same, with S280's fix | about 240 | 5.9 s | 14.7 s | no: likewise |
| `4ecb2ee7` | 80 to 115 | 0.93 s | 5.4 s | all 99 scores right and proved, and no promise broken |

In the first, scores were queueing before the stall began. The rows differ in load and in other changes, so they do not show what the deadline gains alone.
In the last, first scores covered 97.9% of the records, and 82 were scored again over everyone. That is about ten more than the stall's 80 s account for, and we did not find out why.

## What it does not do

- It is one more rule, and replaces none.
- A program that asks for time falsely, or hangs before it has made a report, looks like a slow one. It still costs one stall time.
- Misses are not counted as stalls are, so an uplink that keeps failing and mending costs 5 s each time. That gives a liar nothing, since it could ask for time.
- It does not close [S16](bugs/S16-large-circuits-wait.md), which needs a prover that can pause a large circuit.

## What we had wrong

- A sign of life first carried `needs_time`. Version 1 refuses a field that it does not know, so before the switch an upgraded hospital would have fallen silent just when it was busy.
  The field now says the opposite, and is not sent under version 1.
- We took it that a member sees a report's first bytes at once. TLS holds back 16 kB ([S280](bugs/S280-a-narrow-line-looks-cut.md)).
- An independent reading found that a member could blame a hospital for a pause that it had asked for, or while its own vouch was waiting for a block. It now does neither.
- We took a wait for a coin to be work, so a hospital that reached too few members had no deadline ([S285](bugs/S285-a-hospital-that-reaches-too-few-members.md)).
- Tasks that began on an announcement were at first left out of a hospital's judgement of whether it needs time. No test failed for that; one does now.

## The mixed simulation's own faults

Any new field of an entry moves the simulation's draws. That brought up demands which no rules could meet. No seed or limit was changed.

- It recovered the ledger every 97 blocks for ever, and wanted it to come to rest. Each recovery asks again for every held tally, and a slow hospital needs longer than that for dozens.
  Recoveries now end 750 turns after the other faults, which is half of the time allowed.
- It wanted a team's best on the board though the members had set its second score aside. The rules never run such a model again.

Both changes were checked independently. A third excused a split board that had no safe cohort left. It was undone, since none of 400 worlds on fresh seeds needed it. All of those passed.
