# The requirements and the new promises, from outside

## The problem

[The outside check](2027-01-08-outside-check.md) guarded 127 of 228 promises, and nothing said why not the rest. Two of the requirements had no scenario: the rush, and 1,000 nodes.
Two more were held only weakly. Whether a proof holds was the product's own verdict, and with noise a count that was wrong by less than the noise passed.

## What was built

[A table](../tools/outside/coverage.md) now places every promise, and 143 of 230 have a check of their own. Twenty from version 1 could be tried, and are not.

| option for counts under noise | why, or why not |
| --- | --- |
| Faint noise, and a hundred patients who are alike | It was there already, and cannot see one wrong record |
| Derive each hospital's noise from its key | That copies the product's generator, and so its mistakes |
| **Open the deals with t members' keys, and decrypt each report** | It needs only the specification, and how a key file gives its deal key. It shows each count, lane, adjustment and draw exactly |

The same code verifies row proofs, the noise's coin, the shares and the plaintext, on libsodium, in 0.3 to 1 s for five hospitals. It takes two receipts of each scenario, if they have one label and no loss, study or pair.
The specification was enough: the one disagreement was a slip of the check's. Proofs of inference still have only the product's verifier.

## Three fixes, before and after

| bug | scenario | on 07b9117b | on 0562b6b9 |
| --- | --- | --- | --- |
| [P780](bugs/P780-a-withdrawal-makes-a-report-late.md) | *timed-withdrawals* | reports came 40% to 63% late | held |
| [S740](bugs/S740-other-reports-renew-the-lease.md) | *only-unproved-reports* | a proved score waited 119 s | held, within 25 s |
| [S804](bugs/S804-a-hospital-gone-from-every-cell.md) | *a-loss-in-every-cell* | no score, though ten hospitals were safe | held |

At 0.6 submissions a second, *only-unproved-reports* missed S740 twice, with waits of up to 14 s. It has 1 a second now.
P780's fix keeps some ciphertexts when a report is made again. *reports-made-again* finds no randomness that serves two counts.

## Tests that changed

The first three had a second reading.

- *signed-loss* admits the hospitals again if the whole ledger was signed away, and then wants `not_found` for the old challenge. Seed 43080 now holds.
- The search for an exposing sum skips hospitals that are always with K − 1 others, which gives the same verdict among 988.
- Models on bundles and scans take padded inputs. Those that draw masks now draw on the padding too.
- Large models are padded with random bytes. Uploads are now compressed, which had halved the text that they had, and so loosened the limits on bytes.

## Runs while it was written

Most had three cores of a machine at a load of 200 to 1,200. Apart from the three bugs, each breach below has one of these causes.

| seed | breach | cause |
| --- | --- | --- |
| 9001 | 5, and with it SELF | The check's: its U included u_0. |
| 9001 | 170 | The check's: it judged sandboxes that were still starting. Which have had a model cannot be seen, so it now judges only provers. |
| 9001 | 501 | The check's: it expected a fourth power to be refused. That is proved, and agrees with its file. A product of three is refused. |
| 43080 | 347, SELF | The first mend of *signed-loss* was not whole. |
| 9002 | RUN, 84, SELF | The check's: a doctored history that could not be read, and ciphertexts taken for draws. A restart encrypts the same noise afresh. |
| 9003 | RUN | One of 988 small sets could be told from the sample by chance. Two more runs were ended, since the check's own reading of receipts, and then its search, were too slow. The last held as far as it went, which is all but that search and the second verifier. *deadline-rush* was ended after about 1,040 submissions, for want of memory. |
| 9004, 9006 | RUN, 22, 114 | The machine ran out of process ids beside a run of 1,000 nodes. A hospital that could start no sandbox said so, and stopped. |
| 9005 | 7, 37 | 16 MB took 35 s at both 5 and 10 Mbit/s, where the limit is 30. A score took 30 s for 25, of which 24 came before it was saved. Work of higher priority had the cores both times; that it was the cause is an inference. The limits stay. |

| commit | seed | scenario | counts | result |
| --- | --- | --- | --- | --- |
| 07b9117b | 9001 | first-scores | 2, 2 | **broken:** 5 |
| 07b9117b | 9001 | rehearsal | 1, 1 | **broken:** 5 |
| 07b9117b | 9001 | confined-children | 4, 4 | **broken:** 170 5 |
| 07b9117b | 9001 | false-announcements | 20, 20 | **broken:** 5 |
| 07b9117b | 9001 | shown-at-the-seal | 10, 10 | **broken:** 5 |
| 07b9117b | 9001 | clinical-models | 4, 4 | **broken:** 501 |
| 07b9117b | 9001 | one-patient-at-a-time | 38, 38 | **broken:** 5 SELF |
| 07b9117b | 43080 | signed-loss | 1, 1 | **broken:** 347 SELF |
| 07b9117b | 9002 | clinical-models | 4, 4 | held |
| 07b9117b | 9002 | false-announcements | 20, 20 | held |
| 07b9117b | 9002 | forgetful-members-wait | 23, 23 | held |
| 07b9117b | 9002 | one-backup |  | **broken:** RUN |
| 07b9117b | 9002 | second-verifier | 13, 14 | held |
| 07b9117b | 9002 | one-patient-at-a-time | 38, 38 | held |
| 07b9117b | 9002 | timed-withdrawals | 4, 4 | **broken:** 520 SELF |
| 07b9117b | 9002 | a-loss-in-every-cell | 3, 5 | **broken:** 7 SELF |
| 07b9117b | 9002 | only-unproved-reports | 21, 27 | held |
| 07b9117b | 9002 | confined-provers | 2, 2 | held |
| 07b9117b | 9002 | very-large-model | 8, 8 | held |
| 0562b6b9 | 9002 | reports-made-again | 3, 3 | **broken:** 84 SELF |
| 0562b6b9 | 9002 | false-fragments | 4, 4 | held |
| 0562b6b9 | 9002 | a-loss-in-every-cell | 3, 5 | held |
| 0562b6b9 | 9002 | bundles | 70, 87 | held |
| 0562b6b9 | 9002 | timed-withdrawals | 5, 5 | held |
| 0562b6b9 | 9002 | shown-at-the-seal | 10, 10 | held |
| 0562b6b9 | 9002 | masks | 67, 86 | held |
| 0562b6b9 | 9002 | one-patient-at-a-time | 38, 38 | held |
| 07b9117b | 9002 | only-unproved-reports | 25, 31 | held |
| 0562b6b9 | 43080 | signed-loss | 1, 1 | held |
| 0562b6b9 | 9003 | thousand-nodes |  | **broken:** RUN |
| 0562b6b9 | 9002 | reports-made-again | 3, 3 | held |
| 0562b6b9 | 9002 | only-unproved-reports | 35, 43 | held |
| 07b9117b | 9002 | only-unproved-reports | 94, 97 | **broken:** 104 |
| 51992f01 | 9003 | thousand-nodes |  | **broken:** RUN |
| 51992f01 | 9004 | default-bins | 23, 31 | held |
| 51992f01 | 9004 | upgrade | 36, 46 | held |
| 51992f01 | 9004 | chosen-figures |  | **broken:** RUN |
| 51992f01 | 9004 | two-handovers |  | **broken:** RUN |
| 51992f01 | 9004 | lying-hospitals | 33, 64 | held |
| 51992f01 | 9004 | patients-withdraw | 69, 69 | held |
| 51992f01 | 9004 | forests | 44, 44 | **broken:** 114 22 |
| 51992f01 | 9004 | aimed-noise | 70, 70 | held |
| 51992f01 | 9004 | tight-budget | 80, 104 | held |
| 51992f01 | 9004 | two-sets-under-one-key | 24, 24 | held |
| 51992f01 | 9004 | hostile-models | 65, 65 | held |
| 51992f01 | 9004 | restores-across-changes | 73, 101 | held |
| 51992f01 | 9004 | images | 38, 40 | held |
| 51992f01 | 9004 | lost-score | 8, 2 | held |
| 51992f01 | 9004 | frozen-encoder | 48, 56 | held |
| 51992f01 | 9004 | withdrawn-in-a-blink | 20, 20 | held |
| 51992f01 | 9004 | false-deals | 31, 31 | held |
| 51992f01 | 9004 | patients-in-fragments | 48, 48 | held |
| 51992f01 | 9004 | patients-leave-a-final | 6, 10 | held |
| 51992f01 | 9004 | prying | 20, 35 | held |
| 51992f01 | 9004 | twins-from-the-start | 80, 80 | held |
| 51992f01 | 9004 | curious-teams | 66, 66 | held |
| 51992f01 | 9004 | lying-member | 39, 39 | held |
| 51992f01 | 9004 | swapped-records | 32, 49 | held |
| d314bab1 | 9003 | thousand-nodes |  | **broken:** RUN |
| d6b8062d | 9005 | compressed-uploads | 2, 2 | held |
| d6b8062d | 9005 | busy-downlink | 16, 16 | held |
| d6b8062d | 9005 | team-on-dsl | 10, 10 | **broken:** 7 |
| d6b8062d | 9005 | very-large-model | 9, 9 | held |
| d6b8062d | 9005 | chosen-figures | 56, 75 | held |
| d6b8062d | 9005 | breaking-line | 9, 9 | held |
| d6b8062d | 9005 | broken-transfers | 15, 15 | held |
| d6b8062d | 9005 | busy-members | 32, 32 | held |
| d6b8062d | 9005 | two-handovers | 75, 120 | held |
| d6b8062d | 9005 | half-cut-hospital | 26, 39 | **broken:** 37 |
| d6b8062d | 9005 | missed-deadlines | 11, 13 | held |
| d6b8062d | 9003 | deadline-rush |  | **broken:** RUN |
| ff9f55c4 | 9006 | patients-leave-masks | 20, 20 | held |
| ff9f55c4 | 9006 | shortlist | 36, 41 | held |
| ff9f55c4 | 9006 | lapsed-leases |  | **broken:** RUN |
| ff9f55c4 | 9006 | calm | 39, 39 | held |
