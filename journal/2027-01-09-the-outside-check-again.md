# The outside check, on version 3

## The problem

[The last whole run](2027-01-09-outside-third-whole-run.md) was several hundred fixes ago. Any of them could have broken a promise, or refused a scenario's set-up.

## The run

All 194 default scenarios ran once with the fresh seed 177392, with their folders on disk: 121 on 1ed3935f, and the last 73 on 6943819b. They ran 8 to 15 at a time on eight cores, which were hardly ever idle, and took 85 minutes.
`make test` ran on the same cores during the last 25 or so. **Of them, 181 held and 13 did not.** In over 10,600 scores no count was wrong, and nothing was lost or leaked. Every doctored history that was judged was caught. No new bug of the product was found.

No limit, timing, load or seed was changed, and all 13 stand as failures. Those with an uncertain cause ran again with the same seed, to tell the machine from the product.

| scenario | what was seen | cause |
| --- | --- | --- |
| *curious-teams* | **Not judged.** Its 16 models on bundles were refused | The check's: version 3 wants `vitals_valid` of them ([K5](bugs/K5-one-validity-for-all-arrays.md)). It held once they took that |
| *a-fork* | **7, 19, 32.** The ledger stopped when the members got their true folders back | The check's: their witnesses knew of votes on the fork, so they rightly cast none. It held once those went back too |
| *burst* | **20.** 63 of 288 scores came over 60 s after the last fault | [F494](bugs/F494-a-long-queue-outlasts-the-minute.md), open |
| *patients-leave-masks*, *patients-leave-pairs* | **7, 20.** Scores of masks on 50,000 records came up to 39 s apart, and up to 104 s after the last fault | F494, on too few cores. Both missed 20 again on three shared cores. Side by side on those, the first took 484 s with version 2 and 483 with version 3, and both broke 7 and 20. With cores to spare, both held |
| *withdrawn-in-a-blink* | **349,** twice. One score was published after the hospital withdrew | The check's race, and **not mended.** Those scores were sealed 1.1 and 1.8 s before the settings were saved, by the ledger's time, and the first's evidence was on the members' disks by then. The scenario gives members 1.2 s to count what they hold |
| *team-on-dsl* | **7.** 16 MB at 5 Mbit/s took 31 s, where the limit is 30 | Its 16.5 MB on the wire need 26.4 s. It held on calmer cores, with under 1 s to spare ([K30](bugs/K30-an-upload-near-its-limit.md)) |
| *final*, *awkward-final*, *close-in-an-outage* | **Not judged.** A challenge closed before the scenario had opened or amended it | All began in a minute in which 15 scenarios ran and the cores waited 10 to 32% of the time for the disk. Each then held |
| *several-targets* | **7, 20.** A stall of 31 s, and scores up to 97 s late | Inferred to be the load. It then held |
| *sick-hospitals* | **37.** A score took 129 s, where the limit is 100 | Inferred to be the load. It then held |
| *mayhem-of-7* | **19.** A member was whole after 62 s | Inferred to be the load. Its second run stalled for 46 s in that same minute of the disk, and its third held |

The three scenarios that run only when they are named did not run, so promises 80 and 309 were not tried.

## Changes to the check

An independent reading found that none excuses a breach. Clients do get more of a busy machine than before, and *lost-score-hidden* may no longer hide its loss from every witness.

| change | why |
| --- | --- |
| Each scenario and each client's command has a session of its own | Linux shares busy cores out by session. Each node had one, and all scenarios' clients had one between them. In the first twelve scenarios, which ran so, one set-up took 199 s. Four others had only begun, and were started again. This may explain earlier runs' slow trials and late clients |
| Models on bundles take `vitals_valid` | They still sum the padding, and now count it twice, so padding that is not zero and a validity that hides a value both show |
| *a-fork* gives members their witnesses back with their true folders | That only ends the fork. While it lasts, they have the later witnesses |
| A snapshot takes the witness back too | Otherwise the faulty member of *lost-score-hidden* finds itself out, and hides nothing |
| The amendment in *final* names its challenge | The judge crashed on its refusal, where it should have named promise 123 |
| The check refuses a `$TMPDIR` in memory | Two earlier whole runs had no real syncs |

**What failed.** For the race in *withdrawn-in-a-blink*, we counted only scores that were still collecting. The next run had the same breach, from a seal that no status showed yet, and the calls made the cut longer. That was undone.

## Each scenario's first run

Counts are submissions saved and scores. Eight of the first twelve were judged afterwards from their histories, and have no time.

| commit | scenario | seconds | counts | result |
| --- | --- | --- | --- | --- |
| 1ed3935f | calm | 301 | 39, 39 | held |
| 1ed3935f | sick-sandboxes | 301 | 34, 34 | held |
| 1ed3935f | quiet-ledger | 305 | 6, 6 | held |
| 1ed3935f | bad-links | 311 | 60, 60 | held |
| 1ed3935f | churn-of-4 |  |  | held |
| 1ed3935f | churn-of-12 |  |  | held |
| 1ed3935f | any-nine |  |  | held |
| 1ed3935f | outages |  |  | held |
| 1ed3935f | sick-hospitals |  |  | **broken:** 37 |
| 1ed3935f | long-partition |  |  | held |
| 1ed3935f | mayhem-of-4 |  |  | held |
| 1ed3935f | mayhem-of-7 |  |  | **broken:** 19 |
| 1ed3935f | waived-bins | 58 | 16, 16 | held |
| 1ed3935f | unfit-machines | 55 | 0, 0 | held |
| 1ed3935f | upgrade-left-undone | 113 | 7, 7 | held |
| 1ed3935f | abandoned-uploads | 60 | 1, 1 | held |
| 1ed3935f | self-test | 174 | 40, 70 | held |
| 1ed3935f | very-large-model | 121 | 7, 7 | held |
| 1ed3935f | small-among-bulky | 171 | 10, 10 | held |
| 1ed3935f | study-through-a-recovery | 187 | 4, 4 | held |
| 1ed3935f | bare-archive | 136 | 4, 4 | held |
| 1ed3935f | slow-newcomer | 161 | 12, 12 | held |
| 1ed3935f | studies | 206 | 9, 12 | held |
| 1ed3935f | study-signed-away | 247 | 9, 5 | held |
| 1ed3935f | nearly-full-disks | 137 | 4, 4 | held |
| 1ed3935f | shown-at-the-seal | 152 | 10, 10 | held |
| 1ed3935f | compressed-uploads | 147 | 2, 2 | held |
| 1ed3935f | reports-made-again | 178 | 3, 3 | held |
| 1ed3935f | false-fragments | 152 | 4, 4 | held |
| 1ed3935f | shortlist | 272 | 36, 41 | held |
| 1ed3935f | refused-sets | 180 | 4, 5 | held |
| 1ed3935f | one-patient-at-a-time | 287 | 38, 38 | held |
| 1ed3935f | second-verifier | 253 | 8, 9 | held |
| 1ed3935f | drawn-changes | 494 | 73, 78 | held |
| 1ed3935f | breaking-line | 374 | 9, 9 | held |
| 1ed3935f | drawn-changes-from-12 | 534 | 76, 82 | held |
| 1ed3935f | checker-in-a-browser | 92 | 2, 2 | held |
| 1ed3935f | patients-leave-pairs | 400 | 18, 18 | **broken:** 20 7 |
| 1ed3935f | timed-withdrawals | 127 | 5, 5 | held |
| 1ed3935f | rehearsal | 41 | 1, 1 | held |
| 1ed3935f | only-unproved-reports | 150 | 33, 43 | held |
| 1ed3935f | first-scores | 47 | 2, 2 | held |
| 1ed3935f | pairs | 415 | 71, 93 | held |
| 1ed3935f | endless-overrun | 174 | 5, 6 | held |
| 1ed3935f | web-pages | 207 | 6, 12 | held |
| 1ed3935f | python-notebook | 205 | 16, 16 | held |
| 1ed3935f | pairs-by-any-figure | 477 | 36, 50 | held |
| 1ed3935f | eager-visitors | 300 | 62, 62 | held |
| 1ed3935f | curious-teams | 121 |  | **broken:** RUN |
| 1ed3935f | renewed-leases | 270 | 72, 72 | held |
| 1ed3935f | lapsed-leases | 342 | 50, 66 | held |
| 1ed3935f | joining-by-code | 262 | 24, 25 | held |
| 1ed3935f | records-set-free | 138 | 2, 2 | held |
| 1ed3935f | upgrade-and-growth | 301 | 51, 57 | held |
| 1ed3935f | second-thoughts | 46 | 0, 0 | held |
| 1ed3935f | stale-requests | 122 | 1, 1 | held |
| 1ed3935f | late-for-a-final | 252 | 6, 9 | held |
| 1ed3935f | clinical-models | 84 | 4, 4 | held |
| 1ed3935f | removal-with-stayers-down | 295 | 76, 76 | held |
| 1ed3935f | restores-across-changes | 448 | 145, 202 | held |
| 1ed3935f | masks | 462 | 60, 75 | held |
| 1ed3935f | patients-leave-masks | 524 | 20, 20 | **broken:** 20 7 |
| 1ed3935f | four-seven-twelve-and-back | 424 | 163, 163 | held |
| 1ed3935f | upgrade | 211 | 30, 36 | held |
| 1ed3935f | growth-and-disasters | 555 | 75, 75 | held |
| 1ed3935f | withdrawn-in-a-blink | 101 | 20, 20 | **broken:** 349 |
| 1ed3935f | bundles | 234 | 70, 80 | held |
| 1ed3935f | withdrawn-backlog-of-12 | 172 | 20, 20 | held |
| 1ed3935f | upgrade-on-copies | 242 | 36, 48 | held |
| 1ed3935f | withdrawn-backlog | 108 | 20, 20 | held |
| 1ed3935f | confined-provers | 56 | 2, 2 | held |
| 1ed3935f | enrolment | 157 | 8, 10 | held |
| 1ed3935f | upgrade-drawn-together | 454 | 57, 89 | held |
| 1ed3935f | patients-leave-losses | 152 | 24, 24 | held |
| 1ed3935f | drawn-together | 391 | 47, 57 | held |
| 1ed3935f | drawn-together-of-12 | 492 | 46, 59 | held |
| 1ed3935f | patients-leave-a-final | 167 | 6, 10 | held |
| 1ed3935f | chosen-figures | 183 | 50, 55 | held |
| 1ed3935f | patients-in-fragments | 191 | 48, 48 | held |
| 1ed3935f | withdrawals-and-two-losses | 120 | 10, 10 | held |
| 1ed3935f | patients-in-a-backlog | 168 | 48, 48 | held |
| 1ed3935f | withdrawals | 366 | 15, 25 | held |
| 1ed3935f | losses-over-classes | 318 | 56, 68 | held |
| 1ed3935f | missed-deadlines | 188 | 11, 13 | held |
| 1ed3935f | half-cut-hospital | 250 | 9, 13 | held |
| 1ed3935f | lost-fragments | 240 | 32, 32 | held |
| 1ed3935f | patients-withdraw | 279 | 65, 65 | held |
| 1ed3935f | team-on-dsl | 268 | 10, 10 | **broken:** 7 |
| 1ed3935f | broken-transfers | 358 | 15, 15 | held |
| 1ed3935f | busy-downlink | 310 | 16, 16 | held |
| 1ed3935f | forests | 284 | 53, 59 | held |
| 1ed3935f | busy-members | 420 | 32, 32 | held |
| 1ed3935f | a-loss-in-every-cell | 197 | 4, 7 | held |
| 1ed3935f | frozen-encoder | 291 | 64, 75 | held |
| 1ed3935f | workers-and-sick-nodes | 325 | 82, 82 | held |
| 1ed3935f | narrow-rebuild | 474 | 177, 177 | held |
| 1ed3935f | sick-workers | 356 | 110, 110 | held |
| 1ed3935f | forgetful-members-wait | 231 | 20, 20 | held |
| 1ed3935f | hot-backups | 182 | 63, 63 | held |
| 1ed3935f | one-backup | 234 | 20, 11 | held |
| 1ed3935f | wide-networks | 561 | 35, 54 | held |
| 1ed3935f | lost-score-signed-twice | 150 | 8, 2 | held |
| 1ed3935f | lost-score-hidden | 146 | 8, 2 | held |
| 1ed3935f | overtaken-recovery | 192 | 9, 9 | held |
| 1ed3935f | lost-first-score | 138 | 7, 1 | held |
| 1ed3935f | disaster-after-a-handover | 204 | 28, 28 | held |
| 1ed3935f | lost-score | 146 | 8, 2 | held |
| 1ed3935f | repeated-disasters-of-4 | 290 | 64, 64 | held |
| 1ed3935f | crashes-at-new-generations | 353 | 33, 33 | held |
| 1ed3935f | false-announcements | 57 | 20, 20 | held |
| 1ed3935f | repeated-disasters-of-7 | 375 | 53, 53 | held |
| 1ed3935f | signed-loss-after-a-false-start | 262 | 9, 5 | held |
| 1ed3935f | signed-loss | 233 | 9, 5 | held |
| 1ed3935f | l220-no-backups | 206 | 9, 9 | held |
| 1ed3935f | l220 | 216 | 9, 9 | held |
| 1ed3935f | aimed-noise | 174 | 70, 70 | held |
| 1ed3935f | l220-no-backups-of-12 | 273 | 9, 9 | held |
| 1ed3935f | l220-of-12 | 288 | 9, 9 | held |
| 1ed3935f | false-deals | 257 | 41, 41 | held |
| 1ed3935f | reformed-forger | 272 | 130, 176 | held |
| 1ed3935f | drawn-disasters | 546 | 100, 88 | held |
| 6943819b | own-results | 158 | 9, 12 | held |
| 6943819b | flood | 146 | 11, 11 | held |
| 6943819b | approvals | 162 | 18, 18 | held |
| 6943819b | all-at-once | 304 | 32, 44 | held |
| 6943819b | prying | 157 | 20, 28 | held |
| 6943819b | damaged-disks | 241 | 40, 40 | held |
| 6943819b | a-day-behind | 123 | 3, 3 | held |
| 6943819b | rotten-ledger | 342 | 82, 82 | held |
| 6943819b | training-through-changes | 394 | 18, 18 | held |
| 6943819b | slow-at-the-close | 154 | 15, 15 | held |
| 6943819b | midnight | 203 | 112, 112 | held |
| 6943819b | training-budgets | 266 | 1, 1 | held |
| 6943819b | wrong-clocks-years-on | 317 | 74, 82 | held |
| 6943819b | wrong-clocks | 319 | 72, 80 | held |
| 6943819b | wrong-clocks-of-7 | 326 | 44, 52 | held |
| 6943819b | uneven-subgroups | 400 | 51, 63 | held |
| 6943819b | forged-proofs | 249 | 35, 58 | held |
| 6943819b | a-fork | 517 | 0, 0 | **broken:** 19 32 7 |
| 6943819b | training-with-dropouts | 453 | 53, 54 | held |
| 6943819b | lies-in-consensus-of-7 | 304 | 49, 49 | held |
| 6943819b | time-and-number | 269 | 24, 24 | held |
| 6943819b | lies-in-consensus | 312 | 92, 92 | held |
| 6943819b | stepped-clock | 529 | 28, 28 | held |
| 6943819b | same-records | 312 | 54, 71 | held |
| 6943819b | hostile-models | 167 | 58, 58 | held |
| 6943819b | revoked-under-noise | 248 | 74, 80 | held |
| 6943819b | revoked-before-a-final | 273 | 48, 59 | held |
| 6943819b | two-sets-under-one-key | 189 | 29, 29 | held |
| 6943819b | images | 269 | 42, 46 | held |
| 6943819b | lying-member | 241 | 42, 42 | held |
| 6943819b | lying-members-of-7 | 256 | 40, 40 | held |
| 6943819b | swapped-records | 289 | 49, 77 | held |
| 6943819b | lying-hospitals | 285 | 33, 63 | held |
| 6943819b | motions | 235 | 47, 45 | held |
| 6943819b | several-targets | 447 | 24, 35 | **broken:** 20 7 |
| 6943819b | newcomer-never-comes | 170 | 36, 36 | held |
| 6943819b | awkward-final | 112 |  | **broken:** RUN |
| 6943819b | close-in-an-outage | 108 |  | **broken:** RUN |
| 6943819b | handover-at-the-close | 297 | 33, 59 | held |
| 6943819b | new-key | 243 | 20, 20 | held |
| 6943819b | resharing-of-7 | 370 | 82, 82 | held |
| 6943819b | low-threshold | 261 | 4, 8 | held |
| 6943819b | default-bins | 265 | 8, 15 | held |
| 6943819b | replace-with-one-down | 294 | 18, 18 | held |
| 6943819b | resharing-of-4 | 338 | 129, 129 | held |
| 6943819b | final | 300 |  | **broken:** RUN |
| 6943819b | lost-disks-in-handovers | 347 | 71, 71 | held |
| 6943819b | replace-of-4 | 345 | 76, 76 | held |
| 6943819b | two-handovers | 507 | 71, 91 | held |
| 6943819b | large-models | 259 | 26, 26 | held |
| 6943819b | quota-race | 323 | 60, 60 | held |
| 6943819b | tight-budget | 303 | 80, 104 | held |
| 6943819b | replace-of-12 | 489 | 36, 36 | held |
| 6943819b | latecomers | 203 | 31, 49 | held |
| 6943819b | gone-for-good | 191 | 39, 43 | held |
| 6943819b | twins-from-the-start | 233 | 88, 88 | held |
| 6943819b | dropouts | 278 | 54, 74 | held |
| 6943819b | twins | 267 | 115, 115 | held |
| 6943819b | power-cuts | 206 | 86, 86 | held |
| 6943819b | crashes-in-recovery | 278 | 186, 186 | held |
| 6943819b | dying-disks | 225 | 133, 133 | held |
| 6943819b | full-disks | 317 | 122, 134 | held |
| 6943819b | most-disks-old | 170 | 44, 44 | held |
| 6943819b | most-disks-old-of-12 | 324 | 85, 85 | held |
| 6943819b | most-disks-lost | 228 | 45, 45 | held |
| 6943819b | twins-that-fall-silent | 598 | 159, 159 | held |
| 6943819b | lost-disks-of-12 | 259 | 38, 38 | held |
| 6943819b | survivor-hiccups | 419 | 165, 165 | held |
| 6943819b | lost-disks | 210 | 84, 84 | held |
| 6943819b | most-disks-very-old | 404 | 165, 165 | held |
| 6943819b | long-absence | 714 | 217, 217 | held |
| 6943819b | burst | 260 | 288, 288 | **broken:** 20 |
| 6943819b | backlog | 320 | 2060, 2060 | held |

## Later runs, with the same seed

Those that had held ran again to try a changed scenario, or later fixes to withdrawals and consensus.

| commit | scenario | seconds | counts | result |
| --- | --- | --- | --- | --- |
| 6943819b | withdrawn-in-a-blink | 121 | 20, 20 | **broken:** 349 |
| 6943819b | curious-teams | 141 | 66, 66 | held |
| 6943819b | withdrawn-in-a-blink | 104 | 20, 20 | held |
| 6943819b | team-on-dsl | 214 | 10, 10 | held |
| 6943819b | sick-hospitals | 147 | 79, 79 | held |
| 6943819b | patients-leave-pairs | 343 | 18, 18 | **broken:** 20 |
| 6943819b | a-fork | 160 | 9, 9 | held |
| 6943819b | patients-leave-masks | 287 | 20, 20 | **broken:** 20 |
| 6943819b | withdrawals | 289 | 15, 25 | held |
| 6943819b | lost-score-hidden | 223 | 8, 2 | held |
| 6943819b | mayhem-of-7 | 495 | 70, 70 | **broken:** 20 7 |
| 6943819b | patients-leave-masks | 483 | 20, 20 | **broken:** 20 7 |
| 6943819b | final | 191 | 41, 56 | held |
| 6943819b | mayhem-of-7 | 252 | 53, 53 | held |
| 6943819b | awkward-final | 151 | 13, 16 | held |
| 6943819b | close-in-an-outage | 161 | 13, 19 | held |
| 6943819b | several-targets | 307 | 23, 34 | held |
| 6943819b | patients-leave-pairs | 182 | 18, 18 | held |
| 6943819b | patients-leave-masks | 123 | 20, 20 | held |
| c4336624 | withdrawn-in-a-blink | 83 | 20, 20 | held |
| c4336624 | withdrawn-backlog | 88 | 20, 20 | held |
| c4336624 | withdrawals-and-two-losses | 90 | 10, 10 | held |
| c4336624 | upgrade-on-copies | 159 | 34, 46 | held |
| c4336624 | patients-withdraw | 161 | 56, 56 | held |
| c4336624 | lies-in-consensus | 192 | 70, 70 | held |
