# Faults that have no marked test yet

A review of `3cb015e8` listed most of these from the code, the documents and this journal, and the rest are what a fix has left. Each must be reproduced or refuted. Until then it has no marked test, and the older file of the same id may still say "fixed".

| id | what may go wrong | promises |
| --- | --- | --- |
| | **Lost data** | |
| K3 | A recovery that a quorum signs can give up saved submissions and shown scores. With a false `--nothing-lost`, a tally can be sealed twice. | 2, 9, 347 |
| K18 | A member can take many minutes to come back from a lost disk, and is one of the f faults meanwhile. | 19, 350 |
| | **Privacy** | |
| K12 | A team's integer model is decoded beside the labels, and the hospital believes the child that admits a model. No attack is known. | 44, 46 |
| P41 | Time and rounding on an unusual processor can name a hospital. | 100 |
| | **Figures and answers** | |
| X31 | Wrong clocks cost time, and stretch an expiry. | 45, 121 |
| K5 | What is left of it: only the team's program refuses a model that cannot see one input's padding, so a client of version 2 can still send one. | 700 |
| F92, U1, W41 | Behind an imputer, a misspelt category only gets a warning. A mask that is a bare array is taken to lie as its input does. A Parquet duration that is marked nowhere is read as its ticks. | 75, 193 |
| | **Waits** | |
| K15 | Disks that are lost in quick succession can stop the ledger until operators sign. This one has been seen: on nine quiet cores, `bench faults --derail` with seed 693371810 saves nothing for 41 s. Seed 630471701 now holds. Each ran once. | 7, 19 |
| K14 | What is left of it: after all members move at once, a hospital that is wiped before its next report still retires its challenges, and teams are not told of a retirement. | 7, 20 |
| S3, K20 | One slow hospital or worker can add minutes to scores. | 104, 288, 441 |
| S16 | A few teams' large circuits can hold others up. | 39, 101 |
| S903, K30, R10 | Uploads and repairs of large models can outlast their limits. | 7, 141 |
| M3 | What is left of it: a liar that sends true bytes slowly can have a hospital left out of a model of over about 240 MiB. | 14, 318 |
| P250 | A hospital without vector instructions can look stalled. | 14 |
| | **Limits** | |
| K23, K24 | A member or a hospital can pass `memory_mib`, and an organiser's made-up teams can fill disks. | 39, 283 |
| R240 | CSV and `.npz` samples have no limit on time, and are not read in a confined process. Since F27, the Go package reads a Parquet sample in its user's process. | 113, 313 |
| K19 | A machine with no thread to give ends a node. | 22 |
| L171 | Floods from a few addresses can starve others. | 39, 143 |
| W40, L230 | Small faults in `wait` and large archives. | 76, 326 |
| | **Checks** | |
| K29, K33, K34, K35, S17 | A crash, stalls, honest hospitals on record and flaky tests, all without a known cause. | 7, 18, 22 |
| K25, K32, K39, K40 | Promises at 1,000 nodes, on slow disks, and others that nothing independent has tried. | 80, 309 |
| K38, Y10, Y11, Y13, Y14, Y16, Y19, Y24 | Tests and judges that were eased, and have not been made strict again. Of Y24, only the limit on a team's program has. | |

## Shown on real processes

Independent tests showed these. Most have a fix in the history, with its test and its file in journal/bugs, that is not in the product.

| id | what goes wrong | fix in |
| --- | --- | --- |
| F303 | A hospital's witness is written on a timer of 5 s, and not before a report leaves. With its folder on a snapshot and the members on backups, a budget is spent twice. | none |
| F320, F321, F323 | No memo is posted without a ready seat, a running node ignores a later one, and an old `report = true` overrules one. | `fe56e6e4` |
| F322, F325 | `allow_outgrown_key = false` waits for a restart. The ids of a set from version 1 are enrolled again. | `fe56e6e4` |
| F310 to F314, F324 | Wrong scores from ditto marks, risks of any length, inverted classes, scrambled series, thousands and JPEG sets. | `fe56e6e4` |
| F315 | `farApart` compares clipped with unclipped numbers, and so refuses a regression that often predicts below `min`. | none |
| F316 | A zipped set that holds `labels.csv` twice enrols the older. | none |
| F300, F302 | Members split between two reports at the switch of rules. A later final fixes an earlier one's cell with absent hospitals in it. | `8136ff24` |
| F304 | A rebuilt member that alone had vouched for a lost report is not whole. | `50fe6e00` |

At `fe56e6e4` some submissions were never scored: `make example-survival`, `cli.TestScripts/own-files`, the root package's tests and a Python test failed. The cause is not shown.
The first suspect is `9d1754b3`, where a report waits for a memo. So everything between `00698690` and that commit was taken out, but for two mended tests.
That includes fixes of S10, F280 to F282, K5, S285, S310, R91, K19, R240, Q46 and a second charge after an upgrade, and attempts at K9 to K11, K13 and P9.
`50fe6e00` also has fixes of F270, R10, part of K15, and four of the leads below on recoveries and handovers. Neither it nor `8136ff24` has been through the whole suite.

## Checks that became looser after version 2

An independent reading found these. Each should be made as strict as it was, or replaced.

- The outside check of promise 110, and the mixed simulation, allow a narrower second score for each of a team's earlier cohorts. The fix of G3 needs that, but the outside check does not ask that the model led its team there.
- The outside check excuses a score with waived bins from two checks of figures, a noisy score from having its ranking figure, and a late enrolment's refusal from the closing time.

## Leads from independent tests

- A plan's `--nothing-lost` may ignore members' witnesses, and a rollback across a large growth may silence members while `recover` finds nothing to do.
- `patients.convert` drops an empty item from a stack without a word. GaussianNB on the breast cancer data is now refused, where version 2 gave 0.984 for 0.992.
- A false share of the noise's coin goes on no record.
- A member that has left, and restarts, may stop before the others release it.
- Newcomers' denials may count towards a quorum that lacks a blob.
- One bad sector in `audit.log` may block audits of all later reports.
- A client whose clock is fast signs expiries that nothing bounds, and expired codes may pass after an outage.
- `noise.delta = 0` becomes 10⁻⁶ without a word, and a target of time may ignore `max`.
- The Go package may forget handovers between runs, and not check the order of outputs against a sample.
- Frozen sets that overlap can serve in turn, and a worker is given the whole seed of a report's ciphertexts.
