# The last promises that a client can observe

## The problem

[The outside check](2027-01-08-outside-coverage.md) left twenty promises untried, its rush had never ended, and its judge failed on *chosen-figures*.

## What was built

Fifteen scenarios give those twenty a check, and 335 too, which had been listed as not to be seen. [The table](../tools/outside/coverage.md) has the reason for each that no client can observe.
Still untried are 100 members, PyTorch and survival models from Python, a switch to rules after version 2, an upload's 15 minutes, a page that shows another score than its receipt, and visitors' turns by address.

| option for the rush | why, or why not |
| --- | --- |
| Fewer submissions, hospitals or ciphertexts | Those are the promise's own numbers |
| Archive while it runs | Only a closed challenge is archived, and the bytes are the same |
| **Four members, and no proofs of inference** | Each member still gets all 40 million ciphertexts. It wrote 12 GB, and took 40 minutes on five shared cores |

*deadline-rush-of-4* gave 5,000 scores, each equal to the sum in the clear, through 15 faults. The longest stall was 7 s, and the audit passed. *deadline-rush*, with twelve members, **has still never ended.**

## The missing cost

The judge was wrong. Three scores lacked `cost`, and named it under `left_out`. One's sum gives 1.93 with noise of 0.21, which is over a tenth of it, so the rule leaves it out.
Where the judge crashed, it now finds a breach unless noise is the stated reason. A new check works the noise out, and fails a loss or an accuracy that was left out without cause. Two doctored histories show that.

## Runs while it was written

All ran on 3cb015e8, on five cores, at a load of 30 to 500.

| seed | scenario | result |
| --- | --- | --- |
| 11001 | deadline-rush-of-4 | held |
| 11002 | records-set-free, second-thoughts, nearly-full-disks, bare-archive, abandoned-uploads, slow-newcomer | held |
| 11002 | stale-requests | **281.** An entry that followed the specification was refused: [X1100](bugs/X1100-the-order-of-an-entrys-fields.md). |
| 11002 | late-for-a-final | **RUN.** The check's: it took a late enrolment's `closed` for a submission's. It now requires that reason. |
| 11002 | unfit-machines | **76.** The check's: `doctor` rightly fails a member's disk of 200 MB, which now has 16 GB until it is filled. |
| 11003 | web-pages, checker-in-a-browser, upgrade-left-undone, endless-overrun | held |
| 11003 | python-notebook | **RUN.** The check's: a target's table has no `matrix`. |
| 11003 | eager-visitors | **74, SELF.** Visitors got 4.2 MiB a second beyond a guessed burst of 8 MiB. Members allow 32, which no document said. The page says so now, and **the check allows 32,** over 150 s at one member in place of 30 s at four, so that it finds the same excess in the rate. |
| 11004 | stale-requests | **281,** twice. One was X1100. The other was an approval that lapsed after six days: it was in the first block after a stop of two days, which has the time of the stop. That is the stated rule, so the scenario now makes blocks first. |
| 11005 | stale-requests, unfit-machines, python-notebook, second-thoughts, eager-visitors | held |
| 11005 | late-for-a-final | **65.** The check's: it asked for the finalists of a challenge that was still open. |

A second reader found the check of 74 as strict on the rate and looser on the burst, and that of 61 a little less strict than its crash, since only an accuracy's or a summed loss's noise is worked out.
The change to *unfit-machines* had no second reading.

## The whole run, with seed 53827

All 193 scenarios ran once, the first 46 on d2938354 and the rest on 413b0cd1. They ran 3, then 26, then 48 at a time, each on five of 24 cores, **with their folders in memory.** `make test` ran beside them, and the load reached 860.
**Of them, 184 held and nine did not.** None was run again. In the 10,925 scores that were judged, no count was wrong, and nothing was lost or leaked.
Load is the likely cause of the first eight below, but that is an inference, and every limit stays.

| scenario | what was seen |
| --- | --- |
| *final* | **7.** Nothing was saved for 51 s, where the limit is 30. That began as the load peaked. |
| *churn-of-4*, *survivor-hiccups* | **20.** Three scores came 68 to 85 s after the last fault. Their clients had sent them only 44 to 62 s after it, and they then took 22 to 31 s. |
| *bundles*, *masks* | **Not judged.** A challenge closed before the scenario had opened it. |
| *pairs* | **Not judged.** A submission that it needs before a close was not saved. |
| *restores-across-changes* | **The judge of 61 failed, and 111 is broken,** on two scores of one model that have no AUROC. The team's sandbox hung in its trial, so `--force` sent the model without bins, and warned of that. Every other check held. **Not mended:** the judge knows no waived bins. |
| *patients-in-a-backlog* | **520.** Its load had ended before the second withdrawal, so that one shows nothing. |
| *signed-loss* | **SELF.** Every promise held, but 346 missed its doctored history. **The cause was not found,** so this run shows nothing of 346. |

| commit | seed | scenario | seconds | counts | result |
| --- | --- | --- | --- | --- | --- |
| d2938354 | 53827 | long-absence | 357 | 198, 198 | held |
| d2938354 | 53827 | narrow-rebuild | 361 | 166, 166 | held |
| d2938354 | 53827 | backlog | 410 | 2060, 2060 | held |
| d2938354 | 53827 | gone-for-good | 142 | 36, 46 | held |
| d2938354 | 53827 | four-seven-twelve-and-back | 178 | 67, 67 | held |
| d2938354 | 53827 | burst | 164 | 288, 288 | held |
| d2938354 | 53827 | long-partition | 335 | 7, 7 | held |
| d2938354 | 53827 | drawn-changes | 364 | 68, 72 | held |
| d2938354 | 53827 | drawn-changes-from-12 | 475 | 78, 84 | held |
| d2938354 | 53827 | drawn-together-of-12 | 404 | 46, 68 | held |
| d2938354 | 53827 | repeated-disasters-of-7 | 213 | 33, 33 | held |
| d2938354 | 53827 | missed-deadlines | 127 | 11, 13 | held |
| d2938354 | 53827 | training-budgets | 125 | 1, 1 | held |
| d2938354 | 53827 | timed-withdrawals | 125 | 5, 5 | held |
| d2938354 | 53827 | checker-in-a-browser | 118 | 2, 2 | held |
| d2938354 | 53827 | crashes-at-new-generations | 268 | 24, 24 | held |
| d2938354 | 53827 | lost-fragments | 153 | 32, 32 | held |
| d2938354 | 53827 | repeated-disasters-of-4 | 232 | 76, 76 | held |
| d2938354 | 53827 | a-loss-in-every-cell | 164 | 3, 5 | held |
| d2938354 | 53827 | team-on-dsl | 192 | 10, 10 | held |
| d2938354 | 53827 | renewed-leases | 209 | 72, 72 | held |
| d2938354 | 53827 | training-through-changes | 195 | 11, 12 | held |
| d2938354 | 53827 | forgetful-members-wait | 193 | 21, 21 | held |
| d2938354 | 53827 | endless-overrun | 194 | 5, 6 | held |
| d2938354 | 53827 | training-with-dropouts | 214 | 19, 30 | held |
| d2938354 | 53827 | broken-transfers | 254 | 15, 15 | held |
| d2938354 | 53827 | very-large-model | 120 | 7, 7 | held |
| d2938354 | 53827 | web-pages | 226 | 6, 12 | held |
| d2938354 | 53827 | lapsed-leases | 282 | 50, 66 | held |
| d2938354 | 53827 | wide-networks | 276 | 24, 33 | held |
| d2938354 | 53827 | reformed-forger | 283 | 129, 167 | held |
| d2938354 | 53827 | drawn-together | 293 | 38, 57 | held |
| d2938354 | 53827 | eager-visitors | 277 | 72, 72 | held |
| d2938354 | 53827 | all-at-once | 299 | 32, 41 | held |
| d2938354 | 53827 | late-for-a-final | 211 | 6, 9 | held |
| d2938354 | 53827 | dying-disks | 190 | 132, 132 | held |
| d2938354 | 53827 | power-cuts | 204 | 107, 107 | held |
| d2938354 | 53827 | breaking-line | 374 | 9, 9 | held |
| d2938354 | 53827 | crashes-in-recovery | 216 | 118, 118 | held |
| 413b0cd1 | 53827 | midnight | 196 | 116, 116 | held |
| d2938354 | 53827 | resharing-of-4 | 285 | 134, 134 | held |
| d2938354 | 53827 | most-disks-old-of-12 | 347 | 79, 79 | held |
| d2938354 | 53827 | full-disks | 375 | 122, 126 | held |
| 413b0cd1 | 53827 | bundles | 202 |  | **broken:** RUN |
| d2938354 | 53827 | twins-that-fall-silent | 418 | 158, 158 | held |
| d2938354 | 53827 | twins | 383 | 118, 118 | held |
| 413b0cd1 | 53827 | pairs | 236 |  | **broken:** RUN |
| 413b0cd1 | 53827 | masks | 228 |  | **broken:** RUN |
| d2938354 | 53827 | upgrade-drawn-together | 610 | 57, 79 | held |
| 413b0cd1 | 53827 | twins-from-the-start | 389 | 99, 99 | held |
| d2938354 | 53827 | drawn-disasters | 639 | 108, 96 | held |
| 413b0cd1 | 53827 | aimed-noise | 306 | 70, 70 | held |
| 413b0cd1 | 53827 | upgrade-left-undone | 314 | 50, 50 | held |
| 413b0cd1 | 53827 | outages | 455 | 108, 108 | held |
| 413b0cd1 | 53827 | upgrade-on-copies | 415 | 34, 49 | held |
| 413b0cd1 | 53827 | upgrade | 378 | 35, 41 | held |
| 413b0cd1 | 53827 | wrong-clocks-years-on | 354 | 80, 88 | held |
| 413b0cd1 | 53827 | upgrade-and-growth | 437 | 51, 57 | held |
| 413b0cd1 | 53827 | resharing-of-7 | 417 | 82, 82 | held |
| 413b0cd1 | 53827 | wrong-clocks | 333 | 82, 90 | held |
| 413b0cd1 | 53827 | bad-links | 385 | 85, 85 | held |
| 413b0cd1 | 53827 | workers-and-sick-nodes | 395 | 90, 100 | held |
| 413b0cd1 | 53827 | final | 333 | 6, 10 | **broken:** 7 |
| 413b0cd1 | 53827 | sick-hospitals | 387 | 91, 92 | held |
| 413b0cd1 | 53827 | churn-of-12 | 466 | 56, 56 | held |
| 413b0cd1 | 53827 | rotten-ledger | 359 | 117, 117 | held |
| 413b0cd1 | 53827 | survivor-hiccups | 385 | 111, 111 | **broken:** 20 |
| 413b0cd1 | 53827 | mayhem-of-4 | 352 | 77, 77 | held |
| 413b0cd1 | 53827 | lost-disks | 360 | 91, 100 | held |
| 413b0cd1 | 53827 | churn-of-4 | 359 | 73, 86 | **broken:** 20 |
| 413b0cd1 | 53827 | curious-teams | 334 | 66, 66 | held |
| 413b0cd1 | 53827 | sick-workers | 493 | 110, 110 | held |
| 413b0cd1 | 53827 | two-handovers | 366 | 70, 116 | held |
| 413b0cd1 | 53827 | withdrawn-backlog-of-12 | 370 | 20, 20 | held |
| 413b0cd1 | 53827 | lost-disks-of-12 | 397 | 42, 42 | held |
| 413b0cd1 | 53827 | lies-in-consensus | 403 | 132, 132 | held |
| 413b0cd1 | 53827 | most-disks-very-old | 411 | 165, 165 | held |
| 413b0cd1 | 53827 | revoked-under-noise | 422 | 74, 83 | held |
| 413b0cd1 | 53827 | hostile-models | 408 | 77, 77 | held |
| 413b0cd1 | 53827 | tight-budget | 511 | 80, 104 | held |
| 413b0cd1 | 53827 | sick-sandboxes | 199 | 76, 76 | held |
| 413b0cd1 | 53827 | removal-with-stayers-down | 435 | 48, 48 | held |
| 413b0cd1 | 53827 | quota-race | 199 | 60, 60 | held |
| 413b0cd1 | 53827 | replace-of-12 | 541 | 55, 55 | held |
| 413b0cd1 | 53827 | hot-backups | 218 | 64, 64 | held |
| 413b0cd1 | 53827 | lost-score | 208 | 8, 2 | held |
| 413b0cd1 | 53827 | mayhem-of-7 | 527 | 66, 66 | held |
| 413b0cd1 | 53827 | frozen-encoder | 480 | 64, 67 | held |
| 413b0cd1 | 53827 | forests | 231 | 47, 52 | held |
| 413b0cd1 | 53827 | l220 | 221 | 9, 9 | held |
| 413b0cd1 | 53827 | lost-score-hidden | 210 | 8, 2 | held |
| 413b0cd1 | 53827 | dropouts | 540 | 73, 113 | held |
| 413b0cd1 | 53827 | patients-withdraw | 537 | 86, 86 | held |
| 413b0cd1 | 53827 | lost-score-signed-twice | 213 | 8, 2 | held |
| 413b0cd1 | 53827 | self-test | 198 | 31, 51 | held |
| 413b0cd1 | 53827 | images | 238 | 47, 47 | held |
| 413b0cd1 | 53827 | motions | 205 | 49, 48 | held |
| 413b0cd1 | 53827 | patients-in-a-backlog | 210 | 48, 48 | **broken:** 520 |
| 413b0cd1 | 53827 | replace-of-4 | 219 | 56, 56 | held |
| 413b0cd1 | 53827 | l220-no-backups | 239 | 9, 9 | held |
| 413b0cd1 | 53827 | lying-member | 229 | 47, 47 | held |
| 413b0cd1 | 53827 | restores-across-changes | 592 |  | **broken:** RUN |
| 413b0cd1 | 53827 | most-disks-old | 205 | 45, 45 | held |
| 413b0cd1 | 53827 | default-bins | 201 | 18, 24 | held |
| 413b0cd1 | 53827 | most-disks-lost | 273 | 45, 45 | held |
| 413b0cd1 | 53827 | stepped-clock | 287 | 43, 43 | held |
| 413b0cd1 | 53827 | handover-at-the-close | 301 | 25, 51 | held |
| 413b0cd1 | 53827 | signed-loss | 307 | 9, 5 | **broken:** SELF |
| 413b0cd1 | 53827 | wrong-clocks-of-7 | 341 | 50, 58 | held |
| 413b0cd1 | 53827 | revoked-before-a-final | 311 | 48, 57 | held |
| 413b0cd1 | 53827 | patients-in-fragments | 311 | 48, 48 | held |
| 413b0cd1 | 53827 | l220-no-backups-of-12 | 339 | 9, 9 | held |
| 413b0cd1 | 53827 | study-signed-away | 338 | 9, 5 | held |
| 413b0cd1 | 53827 | lying-members-of-7 | 330 | 45, 45 | held |
| 413b0cd1 | 53827 | uneven-subgroups | 354 | 48, 87 | held |
| 413b0cd1 | 53827 | signed-loss-after-a-false-start | 322 | 9, 5 | held |
| 413b0cd1 | 53827 | swapped-records | 335 | 58, 69 | held |
| 413b0cd1 | 53827 | l220-of-12 | 352 | 9, 9 | held |
| 413b0cd1 | 53827 | same-records | 339 | 54, 68 | held |
| 413b0cd1 | 53827 | forged-proofs | 365 | 47, 77 | held |
| 413b0cd1 | 53827 | growth-and-disasters | 693 | 75, 75 | held |
| 413b0cd1 | 53827 | records-set-free | 122 | 2, 2 | held |
| 413b0cd1 | 53827 | abandoned-uploads | 116 | 1, 1 | held |
| 413b0cd1 | 53827 | lies-in-consensus-of-7 | 300 | 34, 34 | held |
| 413b0cd1 | 53827 | bare-archive | 120 | 4, 4 | held |
| 413b0cd1 | 53827 | calm | 154 | 39, 39 | held |
| 413b0cd1 | 53827 | damaged-disks | 333 | 36, 36 | held |
| 413b0cd1 | 53827 | losses-over-classes | 377 | 56, 66 | held |
| 413b0cd1 | 53827 | second-thoughts | 148 | 9, 9 | held |
| 413b0cd1 | 53827 | stale-requests | 152 | 1, 1 | held |
| 413b0cd1 | 53827 | only-unproved-reports | 195 | 20, 25 | held |
| 413b0cd1 | 53827 | two-sets-under-one-key | 210 | 29, 29 | held |
| 413b0cd1 | 53827 | newcomer-never-comes | 214 | 40, 40 | held |
| 413b0cd1 | 53827 | nearly-full-disks | 204 | 4, 4 | held |
| 413b0cd1 | 53827 | latecomers | 390 | 47, 88 | held |
| 413b0cd1 | 53827 | unfit-machines | 214 | 7, 7 | held |
| 413b0cd1 | 53827 | false-announcements | 114 | 20, 20 | held |
| 413b0cd1 | 53827 | joining-by-code | 257 | 25, 36 | held |
| 413b0cd1 | 53827 | slow-at-the-close | 218 | 15, 15 | held |
| 413b0cd1 | 53827 | new-key | 135 | 20, 20 | held |
| 413b0cd1 | 53827 | disaster-after-a-handover | 263 | 29, 29 | held |
| 413b0cd1 | 53827 | shortlist | 265 | 36, 41 | held |
| 413b0cd1 | 53827 | time-and-number | 230 | 24, 24 | held |
| 413b0cd1 | 53827 | withdrawals-and-two-losses | 116 | 10, 10 | held |
| 413b0cd1 | 53827 | withdrawn-backlog | 131 | 20, 20 | held |
| 413b0cd1 | 53827 | chosen-figures | 258 | 45, 50 | held |
| 413b0cd1 | 53827 | flood | 148 | 15, 15 | held |
| 413b0cd1 | 53827 | withdrawn-in-a-blink | 136 | 20, 20 | held |
| 413b0cd1 | 53827 | false-deals | 263 | 37, 37 | held |
| 413b0cd1 | 53827 | replace-with-one-down | 152 | 14, 14 | held |
| 413b0cd1 | 53827 | slow-newcomer | 254 | 22, 22 | held |
| 413b0cd1 | 53827 | large-models | 262 | 25, 25 | held |
| 413b0cd1 | 53827 | lost-disks-in-handovers | 155 | 20, 20 | held |
| 413b0cd1 | 53827 | prying | 262 | 31, 52 | held |
| 413b0cd1 | 53827 | a-day-behind | 148 | 9, 9 | held |
| 413b0cd1 | 53827 | close-in-an-outage | 176 | 15, 21 | held |
| 413b0cd1 | 53827 | one-patient-at-a-time | 309 | 38, 38 | held |
| 413b0cd1 | 53827 | lying-hospitals | 298 | 33, 63 | held |
| 413b0cd1 | 53827 | patients-leave-losses | 184 | 24, 24 | held |
| 413b0cd1 | 53827 | enrolment | 183 | 20, 21 | held |
| 413b0cd1 | 53827 | clinical-models | 62 | 4, 4 | held |
| 413b0cd1 | 53827 | approvals | 176 | 18, 18 | held |
| 413b0cd1 | 53827 | first-scores | 49 | 2, 2 | held |
| 413b0cd1 | 53827 | awkward-final | 173 | 15, 23 | held |
| 413b0cd1 | 53827 | low-threshold | 74 | 4, 8 | held |
| 413b0cd1 | 53827 | shown-at-the-seal | 171 | 10, 10 | held |
| 413b0cd1 | 53827 | python-notebook | 308 | 18, 18 | held |
| 413b0cd1 | 53827 | confined-provers | 58 | 2, 2 | held |
| 413b0cd1 | 53827 | rehearsal | 56 | 1, 1 | held |
| 413b0cd1 | 53827 | one-backup | 193 | 17, 13 | held |
| 413b0cd1 | 53827 | several-targets | 337 | 24, 39 | held |
| 413b0cd1 | 53827 | busy-members | 329 | 32, 32 | held |
| 413b0cd1 | 53827 | any-nine | 157 | 9, 9 | held |
| 413b0cd1 | 53827 | busy-downlink | 197 | 16, 16 | held |
| 413b0cd1 | 53827 | second-verifier | 200 | 14, 15 | held |
| 413b0cd1 | 53827 | half-cut-hospital | 218 | 14, 19 | held |
| 413b0cd1 | 53827 | lost-first-score | 123 | 7, 1 | held |
| 413b0cd1 | 53827 | false-fragments | 88 | 4, 4 | held |
| 413b0cd1 | 53827 | quiet-ledger | 119 | 6, 6 | held |
| 413b0cd1 | 53827 | a-fork | 183 | 9, 9 | held |
| 413b0cd1 | 53827 | patients-leave-masks | 227 | 20, 20 | held |
| 413b0cd1 | 53827 | own-results | 186 | 9, 12 | held |
| 413b0cd1 | 53827 | pairs-by-any-figure | 365 | 36, 50 | held |
| 413b0cd1 | 53827 | compressed-uploads | 100 | 2, 2 | held |
| 413b0cd1 | 53827 | patients-leave-pairs | 242 | 18, 18 | held |
| 413b0cd1 | 53827 | small-among-bulky | 214 | 10, 10 | held |
| 413b0cd1 | 53827 | overtaken-recovery | 191 | 9, 9 | held |
| 413b0cd1 | 53827 | study-through-a-recovery | 141 | 4, 4 | held |
| 413b0cd1 | 53827 | reports-made-again | 145 | 3, 3 | held |
| 413b0cd1 | 53827 | studies | 202 | 9, 12 | held |
| 413b0cd1 | 53827 | refused-sets | 165 | 4, 5 | held |
| 413b0cd1 | 53827 | patients-leave-a-final | 168 | 6, 10 | held |
| 413b0cd1 | 53827 | withdrawals | 369 | 15, 25 | held |
