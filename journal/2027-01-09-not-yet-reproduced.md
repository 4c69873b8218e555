# Faults that have no marked test yet

A review of `3cb015e8` listed most of these from the code, the documents and this journal, and the rest are what a fix has left. Each must be reproduced or refuted. Until then it has no marked test, and the older file of the same id may still say "fixed".

| id | what may go wrong | promises |
| --- | --- | --- |
| | **Privacy** | |
| P41 | What is left of it: rounding on an unusual processor may name a hospital, which takes two kinds of machine to try. The tests of padding and slots pass in a build without vector instructions, but the timed attack was not run there. | 100 |
| Q14 | After members are added, an older key can still be opened by the fewer who once held it. | 27 |
| Q58 | That an unproved model overran or kept failing is public, and outside the budget. | 44 |
| | **Figures and answers** | |
| Q2, Q44 | A sampled proof lets a few false results through, within its stated bound. Noise and gradients are not proved honest. | 5, 53 |
| Q12 | By default correctness is encrypted for small groups of records, where the brief says for each. | |
| Q42 | A conversion may differ from its library on 0.5% of risks, and an integer model on 2% of classes. | 75, 333, 501 |
| | **Waits** | |
| F494 | Seen, now that the outside check allows nothing for overload: a queue that is full when the last fault ends can take over 60 s to empty. On three busy cores, 115 of 288 scores of *burst* were later, and 14 of 2,060 of *backlog*. All were published. | 20 |
| Q35 | Seen in one run of two: a light score took 2.2 s beside 10,000 images, against a target of 3 s and a promise of one more. | 223 |
| Q36, Q37 | Below 16 kB a second a request is cut off. A model of up to 8 MiB starts again after a break of over a minute, and any after its member's restart. | 350, 680 |
| | **Limits** | |
| Q22 | With `join_with_gaps`, a removal goes ahead though a member that stays lacks blobs or blocks. | 481 |
| K24 | What is left of it: made-up teams in several challenges together may take a member past `memory_mib`. | 39, 283 |
| R22 | Two teams may use up their challenge's rate of frames, and two addresses that of all strangers. | 39, 143 |
| | **Checks** | |
| K29, K33, K34, K35, S17 | A crash, stalls, honest hospitals on record and flaky tests, all without a known cause. | 7, 18, 22 |
| K25, K32, K39, K40 | Promises at 1,000 nodes, on slow disks, and others that nothing independent has tried. | 80, 309 |
| K38 | What is left of it: the outside check cannot see one starved submission before the end, a stall while a hospital has a fault, or a loss that lacks its rank under noise. | 7, 14, 61 |
| Y11, Y16 | Tests and judges that were eased, and have not been made strict again. | |

## Leads from independent tests

- A false share of the noise's coin goes on no record.
- A client whose clock is fast signs expiries that nothing bounds, and expired codes may pass after an outage.
- Old settings that say `report = true`, restored beside a data folder that has survived, rejoin a challenge that was left since. The node cannot tell that from its operator's own edit.
