# One hospital's records are no cover against that hospital

## The problem

No hospital could hold over 75% of any combination of sums. But a hospital knows its own results, and the limit counted its records as cover for the others.
An independent test gave five hospitals 50,000, 50,000, 300, 300 and 300 records, on the default settings. The first subtracted its own results from one score, and got 0.606 for the second's accuracy of 0.597.
`hospital check` had told the second that it was "hidden among 50900 others". See [P1400](bugs/P1400-one-hospital-reads-another.md).

## The rule

The limit now holds with any one other hospital's records taken out. The noise already allowed for one curious hospital in that way.

- **Cells, finals and subgroups:** the others, less the largest of them, must have a third of the largest one's records. That is exact.
- **Patches:** the certificate for a hospital must not move the observer's rate. Subtracting a multiple of the observer's own certificate gives that. It is sound, and may refuse a safe patch.
- Comparisons, studies and rounds of training take their cohorts from the same cells, so they needed nothing of their own.

An independent study measured the cost, on 2,000 panels each, with log-normal sizes (σ = 1). Of those with five hospitals, 14.8% cannot open, where 2.4% could not. With six it is 1.3%, and with seven none.
Every panel of the workloads here opens whole. The study's half-year of outages lost at most three points of coverage.

The audit and the checker use an exact linear program. One for each pair of hospitals would be a million at 1,000 hospitals. But hospitals in the same sums share a coefficient, so only the largest of each class need observe,
and only classes that the sums tie together. Observers are tried many at once, and halved only if together they could read a hospital.
The first version bounded each observer's share, and then tried them one by one. That took 0.1 s on the histories below, and hid its cost: with all 14 patches and 3,352 different cohorts at 988 hospitals, it took four minutes.
It now takes 12 s there, and 5 s at 40 hospitals, once for the whole sets and once for each subgroup. The migration's slowest case went from 80 s to 16 s.

## Challenges that are running

Their cells were split under the old limit. Say that A is a weak cell, which an outage once left out.

| option | new models | a model that was scored before, and is sent again | |
| --- | --- | --- | --- |
| leave A out from now on | safe | its old score less its new one is A | the ledger's own second scores would publish that |
| join A to another cell | safe | one that was scored without A, and now is with it, gives A | likewise |
| end the challenge | safe | safe | ends two in five challenges of 40 hospitals, after three outages |
| **leave A out, with a safe cell B beside it** | safe | the difference is A and B together, or B | |

We first meant to join cells, since that adds no combination that the sums did not have already. That is true only if all models count as one. Each old model that gets a second score would have been read for the first time.

So the migration excludes everyone, and lets pieces back, the largest first, for as long as what is left of each old sum hides its hospitals, and the old sums together expose nobody new.
A weak cell that no sum has told apart from another is simply joined to that, and cells without any sum are formed anew.

These histories were made by version 3's rule, with log-normal sizes, and one hospital away in each outage:

| hospitals, outages | panels | unchanged | go on | median share of records kept | wait for five new hospitals | slowest |
| --- | --- | --- | --- | --- | --- | --- |
| 12, 3 | 200 | 148 | 0 | | 52 | 5 ms |
| 40, 3 | 200 | 119 | 81 | 84% | 0 | 6 ms |
| 40, 10 | 200 | 35 | 157 | 53% | 8 | 0.7 s |
| 250, 30 | 10 | 0 | 10 | 96% | 0 | 26 ms |
| 988, 150 | 2 | 0 | 2 | 99% | 0 | 0.2 s |

After 101 different cohorts and all 14 patches, a panel of 40 kept nobody, and panels of 250 and 988 kept 46% and 71%. In each panel that changed, the old sums did expose a hospital. Twelve hospitals have room for only two cells, so any further sum is one of the first two rows of the table of options.

## What is left

A model that had two scores over different cohorts before the upgrade can, with one more after it, show an exposed hospital's result where those two did not.
It concerns only hospitals that are exposed already, and have been told. To close it, every cell that was ever away would have to be excluded, and with three old scores even that is not provably enough.
