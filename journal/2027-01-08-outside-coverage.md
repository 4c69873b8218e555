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
| 6a1576ad | 9007 | small-among-bulky | 10, 10 | held |

## Three starts that the machine could not carry

With 28, 38 and 30 scenarios side by side, the machine ran out of its 32,768 process ids, and each run was ended. That caused every RUN below whose log was read, and the 22.
The first began with all the heaviest scenarios. The second kept each to five cores, but part of the first was still running. In the third, over 400 threads were waiting for the one disk.
Under that load *broken-transfers* saved nothing for 36 s, where the limit is 30, and *lapsed-leases* took 25 s for 15.

| commit | seed | scenario | counts | result |
| --- | --- | --- | --- | --- |
| ce4fe7a7 | 30034 | training-with-dropouts |  | **broken:** RUN |
| ce4fe7a7 | 30034 | repeated-disasters-of-4 |  | **broken:** RUN |
| ce4fe7a7 | 30034 | drawn-together-of-12 |  | **broken:** RUN |
| ce4fe7a7 | 30034 | drawn-disasters |  | **broken:** RUN |
| ce4fe7a7 | 30034 | joining-by-code |  | **broken:** RUN |
| ce4fe7a7 | 30034 | masks |  | **broken:** RUN |
| ce4fe7a7 | 30034 | long-partition | 13, 13 | held |
| ce4fe7a7 | 30034 | burst |  | **broken:** RUN |
| ce4fe7a7 | 30034 | lost-fragments | 32, 32 | held |
| ce4fe7a7 | 30034 | restores-across-changes |  | **broken:** RUN |
| ce4fe7a7 | 30034 | broken-transfers | 15, 15 | **broken:** 22 7 |
| ce4fe7a7 | 30034 | four-seven-twelve-and-back |  | **broken:** RUN |
| ce4fe7a7 | 30034 | pairs |  | **broken:** RUN |
| ce4fe7a7 | 30034 | training-through-changes |  | **broken:** RUN |
| ce4fe7a7 | 30034 | wide-networks |  | **broken:** RUN |
| ce4fe7a7 | 30034 | all-at-once | 40, 56 | held |
| ce4fe7a7 | 30034 | breaking-line | 9, 9 | held |
| ce4fe7a7 | 30034 | repeated-disasters-of-7 |  | **broken:** RUN |
| ce4fe7a7 | 30034 | drawn-changes |  | **broken:** RUN |
| ce4fe7a7 | 30034 | renewed-leases | 72, 72 | held |
| ce4fe7a7 | 30034 | growth-and-disasters | 75, 75 | held |
| ce4fe7a7 | 30034 | upgrade-drawn-together |  | **broken:** RUN |
| ce4fe7a7 | 30034 | narrow-rebuild | 193, 193 | held |
| ce4fe7a7 | 30034 | l220-no-backups-of-12 | 9, 9 | held |
| ce4fe7a7 | 30034 | drawn-together |  | **broken:** RUN |
| ce4fe7a7 | 30034 | crashes-at-new-generations |  | **broken:** RUN |
| ce4fe7a7 | 30034 | lapsed-leases | 50, 71 | **broken:** 104 |
| ce4fe7a7 | 30034 | reformed-forger | 142, 192 | held |
| ce4fe7a7 | 30034 | backlog |  | **broken:** RUN |
| ce4fe7a7 | 30034 | any-nine | 9, 9 | held |
| ce4fe7a7 | 30034 | sick-sandboxes | 81, 81 | held |
| ce4fe7a7 | 30034 | latecomers |  | **broken:** RUN |
| ce4fe7a7 | 30034 | gone-for-good |  | **broken:** RUN |
| ce4fe7a7 | 30034 | tight-budget |  | **broken:** RUN |
| ce4fe7a7 | 30034 | churn-of-4 | 113, 122 | held |
| ce4fe7a7 | 30034 | patients-leave-masks | 20, 20 | held |
| ce4fe7a7 | 30034 | pairs-by-any-figure | 36, 50 | held |
| 61524d59 | 30034 | most-disks-very-old |  | **broken:** RUN |
| 61524d59 | 30034 | churn-of-12 |  | **broken:** RUN |
| 61524d59 | 30034 | long-absence |  | **broken:** RUN |
| 61524d59 | 30034 | lost-disks-of-12 |  | **broken:** RUN |
| 61524d59 | 30034 | large-models |  | **broken:** RUN |
| 61524d59 | 30034 | drawn-together |  | **broken:** RUN |
| 61524d59 | 30034 | dropouts |  | **broken:** RUN |
| 61524d59 | 30034 | power-cuts |  | **broken:** RUN |
| 61524d59 | 30034 | dying-disks |  | **broken:** RUN |
| 61524d59 | 30034 | sick-sandboxes | 85, 85 | held |
| 61524d59 | 30034 | twins-from-the-start |  | **broken:** RUN |
| 35134daa | 30034 | churn-of-4 |  | **broken:** RUN |
| 35134daa | 30034 | sick-sandboxes | 76, 76 | held |
| 35134daa | 30034 | most-disks-old | 45, 45 | held |
| 35134daa | 30034 | any-nine | 9, 9 | held |
| 35134daa | 30034 | most-disks-lost | 45, 45 | **broken:** 19 |

## The whole run on the final code, with seed 30034

All 178 scenarios ran once on 35134daa, in 25 minutes, at a load of 100 to 700. They ran 27 to about 60 at a time, each on five shared cores, **with their folders in memory,** so no sync took any time.
They gave 11638 scores, and none was wrong, lost or leaked. Of the scenarios, 176 held.

| scenario | what was seen | cause |
| --- | --- | --- |
| *studies* | **A study's only score spent 0.444 of its budget,** where the check wants 0.85. So its noise was 1.5 times what it needed. | **Not mended.** That is 4/9: noise for five hospitals, and a seal over ten. The inference is that it was widened as six came back one by one. Promise 560 says only that a score may spend it all, and privacy is not harmed. |
| *chosen-figures* | The judge failed. | The check's, and **not mended:** it cannot read a cost that is left out for its noise, as promise 87 allows. With that taken as no figure, the history held. |

*busy-downlink*, *busy-members*, *narrow-rebuild* and *team-on-dsl* held. The last stalled for 29 s and *broken-transfers* for 30, against a limit of 30.
*deadline-rush* has **never run to its end,** and *thousand-nodes* did not run on this code.

| commit | seed | scenario | counts | result |
| --- | --- | --- | --- | --- |
| 35134daa | 30034 | any-nine | 9, 9 | held |
| 35134daa | 30034 | sick-sandboxes | 62, 62 | held |
| 35134daa | 30034 | most-disks-old | 45, 45 | held |
| 35134daa | 30034 | most-disks-lost | 45, 45 | held |
| 35134daa | 30034 | sick-hospitals | 91, 92 | held |
| 35134daa | 30034 | lost-disks | 87, 87 | held |
| 35134daa | 30034 | lost-disks-of-12 | 39, 39 | held |
| 35134daa | 30034 | most-disks-very-old | 87, 87 | held |
| 35134daa | 30034 | survivor-hiccups | 91, 91 | held |
| 35134daa | 30034 | mayhem-of-4 | 85, 92 | held |
| 35134daa | 30034 | bad-links | 92, 92 | held |
| 35134daa | 30034 | most-disks-old-of-12 | 81, 81 | held |
| 35134daa | 30034 | mayhem-of-7 | 64, 64 | held |
| 35134daa | 30034 | four-seven-twelve-and-back | 121, 121 | held |
| 35134daa | 30034 | churn-of-4 | 83, 108 | held |
| 35134daa | 30034 | power-cuts | 149, 149 | held |
| 35134daa | 30034 | narrow-rebuild | 179, 179 | held |
| 35134daa | 30034 | outages | 120, 120 | held |
| 35134daa | 30034 | full-disks | 132, 141 | held |
| 35134daa | 30034 | dying-disks | 136, 136 | held |
| 35134daa | 30034 | crashes-in-recovery | 129, 129 | held |
| 35134daa | 30034 | churn-of-12 | 60, 60 | held |
| 35134daa | 30034 | gone-for-good | 45, 58 | held |
| 35134daa | 30034 | latecomers | 40, 74 | held |
| 35134daa | 30034 | upgrade-drawn-together | 69, 88 | held |
| 35134daa | 30034 | wide-networks | 34, 47 | held |
| 35134daa | 30034 | twins-from-the-start | 95, 95 | held |
| 35134daa | 30034 | tight-budget | 80, 104 | held |
| 35134daa | 30034 | drawn-disasters | 99, 87 | held |
| 35134daa | 30034 | large-models | 26, 26 | held |
| 35134daa | 30034 | quota-race | 60, 60 | held |
| 35134daa | 30034 | backlog | 2060, 2060 | held |
| 35134daa | 30034 | drawn-changes | 84, 92 | held |
| 35134daa | 30034 | twins-that-fall-silent | 147, 147 | held |
| 35134daa | 30034 | dropouts | 67, 109 | held |
| 35134daa | 30034 | twins | 128, 128 | held |
| 35134daa | 30034 | drawn-changes-from-12 | 84, 90 | held |
| 35134daa | 30034 | drawn-together | 58, 95 | held |
| 35134daa | 30034 | close-in-an-outage | 20, 26 | held |
| 35134daa | 30034 | drawn-together-of-12 | 55, 72 | held |
| 35134daa | 30034 | crashes-at-new-generations | 35, 35 | held |
| 35134daa | 30034 | default-bins | 45, 53 | held |
| 35134daa | 30034 | lost-disks-in-handovers | 17, 17 | held |
| 35134daa | 30034 | awkward-final | 15, 23 | held |
| 35134daa | 30034 | replace-with-one-down | 21, 21 | held |
| 35134daa | 30034 | growth-and-disasters | 75, 75 | held |
| 35134daa | 30034 | final | 74, 100 | held |
| 35134daa | 30034 | replace-of-4 | 53, 53 | held |
| 35134daa | 30034 | long-absence | 157, 157 | held |
| 35134daa | 30034 | breaking-line | 9, 9 | held |
| 35134daa | 30034 | repeated-disasters-of-4 | 70, 70 | held |
| 35134daa | 30034 | repeated-disasters-of-7 | 58, 58 | held |
| 35134daa | 30034 | newcomer-never-comes | 34, 34 | held |
| 35134daa | 30034 | long-partition | 13, 13 | held |
| 35134daa | 30034 | replace-of-12 | 34, 34 | held |
| 35134daa | 30034 | motions | 47, 46 | held |
| 35134daa | 30034 | lying-member | 57, 57 | held |
| 35134daa | 30034 | all-at-once | 47, 59 | held |
| 35134daa | 30034 | lost-fragments | 32, 32 | held |
| 35134daa | 30034 | lying-members-of-7 | 57, 57 | held |
| 35134daa | 30034 | revoked-under-noise | 74, 82 | held |
| 35134daa | 30034 | handover-at-the-close | 50, 82 | held |
| 35134daa | 30034 | time-and-number | 24, 24 | held |
| 35134daa | 30034 | two-sets-under-one-key | 38, 38 | held |
| 35134daa | 30034 | training-through-changes | 14, 15 | held |
| 35134daa | 30034 | lying-hospitals | 33, 64 | held |
| 35134daa | 30034 | revoked-before-a-final | 48, 67 | held |
| 35134daa | 30034 | swapped-records | 56, 71 | held |
| 35134daa | 30034 | training-with-dropouts | 25, 39 | held |
| 35134daa | 30034 | joining-by-code | 39, 52 | held |
| 35134daa | 30034 | resharing-of-7 | 95, 95 | held |
| 35134daa | 30034 | two-handovers | 80, 100 | held |
| 35134daa | 30034 | images | 59, 59 | held |
| 35134daa | 30034 | resharing-of-4 | 142, 142 | held |
| 35134daa | 30034 | broken-transfers | 15, 15 | held |
| 35134daa | 30034 | restores-across-changes | 91, 132 | held |
| 35134daa | 30034 | l220-of-12 | 9, 9 | held |
| 35134daa | 30034 | a-day-behind | 13, 13 | held |
| 35134daa | 30034 | hostile-models | 67, 67 | held |
| 35134daa | 30034 | same-records | 54, 74 | held |
| 35134daa | 30034 | lies-in-consensus-of-7 | 42, 42 | held |
| 35134daa | 30034 | slow-at-the-close | 29, 29 | held |
| 35134daa | 30034 | l220-no-backups-of-12 | 9, 9 | held |
| 35134daa | 30034 | renewed-leases | 72, 72 | held |
| 35134daa | 30034 | lies-in-consensus | 83, 83 | held |
| 35134daa | 30034 | a-fork | 9, 9 | held |
| 35134daa | 30034 | midnight | 120, 120 | held |
| 35134daa | 30034 | stepped-clock | 47, 47 | held |
| 35134daa | 30034 | pairs | 71, 91 | held |
| 35134daa | 30034 | approvals | 18, 18 | held |
| 35134daa | 30034 | burst | 288, 343 | held |
| 35134daa | 30034 | flood | 23, 23 | held |
| 35134daa | 30034 | training-budgets | 1, 1 | held |
| 35134daa | 30034 | wrong-clocks-of-7 | 61, 69 | held |
| 35134daa | 30034 | lapsed-leases | 50, 68 | held |
| 35134daa | 30034 | wrong-clocks | 88, 96 | held |
| 35134daa | 30034 | prying | 27, 44 | held |
| 35134daa | 30034 | wrong-clocks-years-on | 91, 99 | held |
| 35134daa | 30034 | forged-proofs | 59, 93 | held |
| 35134daa | 30034 | damaged-disks | 45, 45 | held |
| 35134daa | 30034 | false-deals | 33, 33 | held |
| 35134daa | 30034 | lost-score | 8, 2 | held |
| 35134daa | 30034 | lost-first-score | 7, 1 | held |
| 35134daa | 30034 | l220 | 9, 9 | held |
| 35134daa | 30034 | signed-loss | 1, 1 | held |
| 35134daa | 30034 | l220-no-backups | 9, 9 | held |
| 35134daa | 30034 | reformed-forger | 140, 185 | held |
| 35134daa | 30034 | lost-score-hidden | 8, 2 | held |
| 35134daa | 30034 | lost-score-signed-twice | 8, 2 | held |
| 35134daa | 30034 | several-targets | 37, 56 | held |
| 35134daa | 30034 | aimed-noise | 70, 70 | held |
| 35134daa | 30034 | rotten-ledger | 91, 91 | held |
| 35134daa | 30034 | a-loss-in-every-cell | 3, 5 | held |
| 35134daa | 30034 | signed-loss-after-a-false-start | 1, 1 | held |
| 35134daa | 30034 | hot-backups | 62, 62 | held |
| 35134daa | 30034 | overtaken-recovery | 9, 9 | held |
| 35134daa | 30034 | one-backup | 18, 13 | held |
| 35134daa | 30034 | disaster-after-a-handover | 35, 35 | held |
| 35134daa | 30034 | forgetful-members-wait | 29, 29 | held |
| 35134daa | 30034 | uneven-subgroups | 60, 109 | held |
| 35134daa | 30034 | patients-leave-masks | 20, 20 | held |
| 35134daa | 30034 | pairs-by-any-figure | 36, 50 | held |
| 35134daa | 30034 | masks | 70, 82 | held |
| 35134daa | 30034 | withdrawals-and-two-losses | 10, 10 | held |
| 35134daa | 30034 | withdrawn-in-a-blink | 20, 20 | held |
| 35134daa | 30034 | withdrawn-backlog | 20, 20 | held |
| 35134daa | 30034 | missed-deadlines | 11, 13 | held |
| 35134daa | 30034 | enrolment | 20, 24 | held |
| 35134daa | 30034 | withdrawn-backlog-of-12 | 20, 20 | held |
| 35134daa | 30034 | patients-leave-a-final | 6, 10 | held |
| 35134daa | 30034 | team-on-dsl | 10, 10 | held |
| 35134daa | 30034 | patients-leave-losses | 24, 24 | held |
| 35134daa | 30034 | patients-in-a-backlog | 48, 48 | held |
| 35134daa | 30034 | chosen-figures |  | **broken:** RUN |
| 35134daa | 30034 | removal-with-stayers-down | 64, 64 | held |
| 35134daa | 30034 | upgrade | 44, 50 | held |
| 35134daa | 30034 | half-cut-hospital | 20, 27 | held |
| 35134daa | 30034 | patients-in-fragments | 48, 48 | held |
| 35134daa | 30034 | upgrade-on-copies | 48, 60 | held |
| 35134daa | 30034 | timed-withdrawals | 5, 5 | held |
| 35134daa | 30034 | only-unproved-reports | 35, 42 | held |
| 35134daa | 30034 | upgrade-and-growth | 51, 57 | held |
| 35134daa | 30034 | false-fragments | 4, 4 | held |
| 35134daa | 30034 | patients-withdraw | 68, 68 | held |
| 35134daa | 30034 | curious-teams | 66, 66 | held |
| 35134daa | 30034 | losses-over-classes | 56, 67 | held |
| 35134daa | 30034 | refused-sets | 4, 5 | held |
| 35134daa | 30034 | compressed-uploads | 2, 2 | held |
| 35134daa | 30034 | shown-at-the-seal | 10, 10 | held |
| 35134daa | 30034 | reports-made-again | 3, 3 | held |
| 35134daa | 30034 | low-threshold | 4, 8 | held |
| 35134daa | 30034 | withdrawals | 15, 25 | held |
| 35134daa | 30034 | calm | 39, 39 | held |
| 35134daa | 30034 | very-large-model | 12, 12 | held |
| 35134daa | 30034 | quiet-ledger | 6, 6 | held |
| 35134daa | 30034 | second-verifier | 16, 19 | held |
| 35134daa | 30034 | patients-leave-pairs | 18, 18 | held |
| 35134daa | 30034 | new-key | 20, 20 | held |
| 35134daa | 30034 | study-through-a-recovery | 4, 4 | held |
| 35134daa | 30034 | one-patient-at-a-time | 38, 38 | held |
| 35134daa | 30034 | small-among-bulky | 10, 10 | held |
| 35134daa | 30034 | studies | 9, 12 | **broken:** 560 |
| 35134daa | 30034 | shortlist | 36, 41 | held |
| 35134daa | 30034 | study-signed-away | 9, 5 | held |
| 35134daa | 30034 | first-scores | 2, 2 | held |
| 35134daa | 30034 | rehearsal | 1, 1 | held |
| 35134daa | 30034 | confined-provers | 2, 2 | held |
| 35134daa | 30034 | clinical-models | 4, 4 | held |
| 35134daa | 30034 | false-announcements | 20, 20 | held |
| 35134daa | 30034 | own-results | 9, 12 | held |
| 35134daa | 30034 | self-test | 47, 75 | held |
| 35134daa | 30034 | busy-downlink | 16, 16 | held |
| 35134daa | 30034 | bundles | 70, 82 | held |
| 35134daa | 30034 | forests | 63, 69 | held |
| 35134daa | 30034 | busy-members | 32, 32 | held |
| 35134daa | 30034 | frozen-encoder | 64, 70 | held |
| 35134daa | 30034 | workers-and-sick-nodes | 94, 94 | held |
| 35134daa | 30034 | sick-workers | 118, 118 | held |

## A second seed, cut short

It ran beside that one, and was ended to make room for it. Of the 14 scenarios that had finished, **team-on-dsl broke promise 7:** 16 MB at 5 Mbit/s took 40 s, where the line needs 26 and the limit is 30.
It carried 1.03 times its size. That upload has now missed in three runs, each at a high load. Where the time goes is **not explained,** and the limit stays.

| commit | seed | scenario | counts | result |
| --- | --- | --- | --- | --- |
| 35134daa | 78568 | timed-withdrawals | 5, 5 | held |
| 35134daa | 78568 | a-loss-in-every-cell | 3, 5 | held |
| 35134daa | 78568 | reports-made-again | 3, 3 | held |
| 35134daa | 78568 | only-unproved-reports | 23, 29 | held |
| 35134daa | 78568 | busy-downlink | 16, 16 | held |
| 35134daa | 78568 | one-patient-at-a-time | 38, 38 | held |
| 35134daa | 78568 | broken-transfers | 15, 15 | held |
| 35134daa | 78568 | second-verifier | 12, 13 | held |
| 35134daa | 78568 | half-cut-hospital | 14, 22 | held |
| 35134daa | 78568 | team-on-dsl | 10, 10 | **broken:** 7 |
| 35134daa | 78568 | busy-members | 32, 32 | held |
| 35134daa | 78568 | lapsed-leases | 50, 67 | held |
| 35134daa | 78568 | signed-loss | 9, 5 | held |
| 35134daa | 78568 | narrow-rebuild | 173, 173 | held |
