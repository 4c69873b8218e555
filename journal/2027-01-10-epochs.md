# One base for each epoch

## The problem

The board followed a *standing cohort*: the widest without the hospitals that were gone. Every score that differed from it was made again, from a spare budget that anyone could use up.
That suits one outage in a quarter of an hour. In a simulated half-year on those rules, a team's new best waited a median of three days for its rank among 250 hospitals. Among 40 with a few liars, the slowest 1% waited 34 days.

## The options

These figures are from a model of the rules, made before they were built. It has 300 teams and 12,000 submissions, and hospitals that reboot monthly and are sometimes away for two weeks.

| option | why not |
| --- | --- |
| Only wait six hours, and keep the spare for teams' bests | It is enough at 40 hospitals. At 250 no two scores have the same cohort. |
| Cells that are fixed at the opening | With a tenth away they cover 59%. |
| Rank on a fixed core | At 1,000 that is a fifth of the records. |
| Complete a partial score with a second sum over the rest | It saves 0.01 to 0.09 tallies for each submission, ranks no sooner, and leaves those scores 1.45 times the noise. |
| Score again only a team's highest partial score | Figures over different patients mislead, so the p99 of a rank is 3 to 9 days. |
| Rings of hospitals in place of cells | They cover 94% at 1,000 where cells cover 82%, but less up to 40, and are a second rule against subtraction to prove. |
| **A base with a tolerance, and every partial score made again** | Chosen. |

## Where the rules differ from that model, and why

- **No score belongs to an epoch.** Whether it is ranked is a function of its cohort and the base. So rows need no new field, which old ones could not have had. A return to an earlier base costs only the bests that have changed, and a second score that is open at a change is sealed over the new base.
- **Everyone in a cell is still asked,** and not only the base. A stalled hospital comes back only by delivering, so otherwise it never would. That also ends the second scores that were made only to give it the chance.
- **An epoch that is forced begins even if the fund cannot pay.** New scores then get their patch, and the board stays until more teams have their best on the new base than on the old.
- **Two patches may go to absences of over a minute.** With none, two absent hospitals of 20 left scores 34% of the records for six hours, on real nodes. With them it is 79% after a minute. Twelve restarts before that took no patch.
- **A team's part of the fund is a tenth of what is left.** An equal part is 30 scores by default, which one busy team can honestly need.
- **The close needs no joint seal.** An epoch with no tolerance gives identical patients.

## What it gives

`make test-season`, seed 1, with its liars and the team that tries to drain the fund:

| hospitals | time to a rank: p50; p99 | time with 95% in one ranking | coverage of the reachable; last third | tallies for each submission |
| --- | --- | --- | --- | --- |
| target | 10 s; 6 h | 99% | 90%, or 80% among 1,000 | 1.5 |
| 40, all honest | 3 s; 21 min | 100% | 97%; 97% | 1.23 |
| 40 | 3 s; 60 min | 100% | 93%; 93% | 1.36 |
| 250 | 3 s; 4 h 26 min | 100% | 90.3%; 92% | 1.40 |
| 1,000, all honest | 6 s; 3 h 55 min | 100% | 91%; 88% | 1.29 |
| 1,000 | 6 s; 4 h 46 min | 100% | 85%; 84% | 1.49 |

Each is one run, and two pass narrowly. They took three changes after the first build, which were found on this same seed:

| change | before | after |
| --- | --- | --- |
| A base widens for a third of the tolerance, and not all of it. | 89.7% and 1.39 tallies, among 250 | 90.3% and 1.41 |
| A debt falls due at 95% of the patience, so that scoring every team again fits within it. | The liars' victim waited up to 6 h 2 min among 40, and 6 h 10 min among 250. | 5 h 44 min, and 5 h 52 min |
| A large hospital is split off with at most 32 others, for up to a tenth more records. Before, it took dozens or hundreds of the smallest. Any of those then took the cell out, and no patch can cut one of over 64. | Among 1,000, 70% and 1.59 tallies, or 88% and 1.38 if all are honest | 85% and 1.49, or 91% and 1.29. That includes the first change. Among 250 nothing changed. |

The rules did not get smaller. The estimate was 700 lines fewer, and they have about 380 more. The queues, sweeps, probes and the rules on results went. The tolerance, the fund's parts, debts, the wait for a return, the floor, each score's standing and the migration of the old queues came.

## Why 146 scores covered seven hospitals of 41

That was under version 3, overloaded and with up to seven hospitals at fault, while other scores of the same minute covered 34. The run's logs are gone, so this is the cause that reproduces it, and not one that was seen.

All challenges shared one ration of searches for a patch, and a seal that found the search paused went on with whole cells. Under overload a whole backlog is sealed in the block that finds a hospital absent.
The first challenge in that block got its patch, and its search paused the other's. That one's backlog lost every cell that had an absent hospital.

Version 3's own rules were played with 41 hospitals, two challenges, a backlog of 40 and six faults that end with seven away. In all 12 draws the first challenge's scores covered 31 to 33 hospitals, and the second's 14 to 26. Seven is the case in which one cell is left.

Such scores now wait for a return. In 11 of the same 12 draws all then covered 41. In the other, 26 hospitals held nine tenths of the records that were up. A backlog that needs a patch waits for its panel's turn to search.

## Wrong guesses

- The wait for a return first ran on the ledger's clock. While that stands still, one absence took 40,000 blocks. It now runs like a lease.
- A debt was first due at the patience, whatever the hospital was doing. On real nodes with a patience of a minute, an honest one came back, did the new work first, and was put out for four minutes. It now gets a respite.
- A result first froze the base. A slow model's first score could then wait for good behind a revoked hospital. The base now moves, and the board does not.
- A second score that was dropped for want of a cohort first took its team off those that are behind, so a board could move to a base that had nobody.
- One wait for each absence was not enough. A hospital that missed every proved model and delivered the others made each miss a new absence. The outside check found that.
- The first version of the last resort had the very fault of the 146 scores.

## The promises that got weaker

| promise | how |
| --- | --- |
| 14 | A healthy hospital can be left out while it waits for an epoch: for the board, for the fund, for others that together add more than the tolerance, or after it has been gone twice or for a debt. Brief absences may spend two patches. |
| 37, 104 | An absence or a miss can cost a narrow score up to a minute, where it cost 4 to 10 s. After a revocation a score can wait 3 s for each panel that searches before its own. |
| 61, 72 | Above 50 hospitals, scores that differ by a tenth of the records are ranked together. |
| 110 | A partial score follows the base even to fewer records. |
| 114 | Only a team's best is carried to a new base, so where models suit some hospitals, a fault can change which one ranks it. A return no longer opens a result. One team's partial scores can wait for the close. |

Promises 20, 288 and 323 did not change. Tests of what the weaker ones had promised were rewritten, or dropped where the behaviour went. The world with specialist models now judges only those that were scored on the board's base.

## What is left

- Among 1,000 hospitals the 14 patches last for three to five months. Bases then leave out whole cells.
- A hospital that is often away for over a minute, and never for the patience, can spend the fund down to one score for each team.
- If every cell lacks a hospital and the two patches are spent, first scores wait. With a third of 40 hospitals down for five hours, one waited nearly all of that.
- A hospital that says it cannot finish an unproved model still costs that model its rank.
