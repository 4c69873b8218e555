# The sealed final, checked

An independent test of [the sealed final](2027-01-10-a-sealed-final.md) against promises 64, 87, 124 and 2310 to 2313, and its privacy argument. It found four faults, which are fixed.
It found no lost entry, second draw, second cohort, overspent budget or sum that could be subtracted.

| fault | found by |
| --- | --- |
| [One hospital's withdrawals could pick a winner that had no tie](bugs/D1-withdrawals-pick-an-untied-winner.md) | arithmetic |
| [A repeat was said to count while an earlier choice took effect](bugs/D2-a-repeat-is-told-that-it-counts.md) | reading where sequences meet choices |
| [Statuses misstated a submission's part in the final](bugs/D3-statuses-misstate-the-final.md) | reading, and one case by fresh seeds |
| [A latecomer could keep every new team out](bugs/D4-a-latecomer-keeps-teams-out.md) | reading where approvals meet cells |

## As a new user would
From the two guides: a made-up table of 3,500 patients at seven hospitals, the template, a rehearsal, entries, choices, the pages, the ranking and the audit, once by commands and once from Python.
With no leaderboard, every answer said that the entry was saved, which one counted and when it would be scored.

The guides did not say that rehearsed sets need an `id`, said that a withdrawn challenge still scores what was saved, and said to send another model where only a choice would help. Those are corrected. These are left:

- At ε = 8, with two or three finalists, AUROC and sensitivity were left out, since figures allow for 5.4 times the real noise. Brier ranked well, but a team gets little else.
- `challenge check` assumed 20 hospitals, for which that factor is 3.3. So it forecast an accuracy that the three finalists were not shown. The guide now names `--hospitals`.
- The ranking names finalists by their own numbers, so a team that sent 2 sees 6. `status` connects them.
- `final wait` outlasts an explicit `--timeout`, as `status --wait` does. Its help says so.

## What was run
| run | result |
| --- | --- |
| `ledger/mixed` with sealed terms, half with no leaderboard, in nine kinds of world: 54 seeds, and 400 fresh ones | only the statuses above. On shared records 7 of 80 fresh worlds had a finalist that waited for [a cohort that the search misses](../docs/limits.md), as other finals do. |
| `ledger/simulation` with sealed terms, lying members and changes of members: 76 schedules | passed |
| Real nodes, seeds 1 and 2, each with and without a board: 11 hospitals, proofs, subgroups, a withdrawal, a later close and a revocation, with 132 kills, wipes, pauses and lies around the close | 277 calls were confirmed and 66 given up. All 20 finalists were what their teams had last been told, and the receipts, two hospitals' own audits and the ledger's audit held. |

## What a cheating hospital can do
**By noise.** Among c hospitals it can move a sum by 14/√c deviations, and the coin picks the way. A team that is behind gains from that gamble, so the order itself is not safe from it, and only `tied` is.
Two finalists move apart, in the order that it wants, one time in four. They are then 10.6 deviations apart among seven, where `tied` reaches 14.9. Among 40 that is 4.4 and 6.7, and among 100 it is 2.8 and 4.8, which leaves it about a 2% chance of a clear win.
So `tied` was true of noise. For a figure of many counts 14/√c is typical and no bound, which the specification now says.

**By withdrawals.** Ten of 7,000 move Brier by up to 0.0014, in the direction that it chooses. `tied` happened to cover that among 60 teams at seven hospitals, but not with few finalists or many hospitals. It now adds the score's own bound to each reach.
That is about twice what two finalists can really be moved apart, since it takes each to be moved as far as any can.

| a better default | why not now |
| --- | --- |
| No withdrawals | One patient's request would take a hospital out. |
| One list for all finalists, committed to before the close | That would end the choice, but needs a proof across reports, and a way to withdraw during the final. |
| Cut the Gaussian at 8σ | It would bring 5.4 to 3.2 and show more figures, but changes a study's reports and its δ. |

## Changed tests, read again
| test | verdict |
| --- | --- |
| `simulation/reuse_test.go`, for an unscored entry | Weaker: any revocation in the schedule excused it. Its own board must now be suspended in that block. |
| 818ff8c2 and cebc1548, a witness whose sync fails | As strict. One that cannot be written at all still stops the hospital, in a test of its own. |
| e6d65599, inherited histories | Stricter, with 60 times the draws and the same limit. It is no longer among the short tests. |
| The third large hospital in `workers_test.go` and `large_run_test.go` | As strict. No limit or assertion changed, and the third only adds load. |

## Not tried
A ledger's recovery, or a restore from backups, on real nodes during a sealed final; the mixed worlds have recoveries. A suspended board, shared records or an epoch for a long absence on real nodes. Two cheating hospitals. The forecasts' accuracy. The pages in a browser, since only their text was read.

Promise 2313 holds while hospitals return within `final_patience`. One that stays away longer changes the cohort, and so can change the ranks.
