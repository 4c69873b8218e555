# The cohort rule

## The problem

A score never covers fewer than K = 5 hospitals. That is not enough. Score a model on 40 hospitals, then a near copy while
one is away: the difference of the two scores is that hospital's result. A team can do this within its quota, and needs
only to wait for an outage. Rule 6 therefore asks that no linear combination of the opened sums covers fewer than K.

## Options

**K alone**: sum whoever reported. It covers the most records, and leaked in every run below.

**An exact test at each seal**: open a cohort only if the span of all cohorts so far has no vector with fewer than K
entries. It would allow more than cells do, but it is a minimum-distance problem, which is NP-hard, and it would run inside
a block. Our own exact search, `cohort.Exposed`, took 4.3 s to find a leak in 5,000 random cohorts of 40 hospitals, and gave
up after 12 s on 200 cohorts of 400 with K = 20. We kept it for the audit, and did not measure what coverage it could give.

**Cells**: hospitals that have always been in or out together form a cell, a cohort is made of whole cells, and a cell splits
only into two parts of at least K, in neither of which one hospital holds over 75% of the records. Any combination of sums
gives all of a cell one coefficient, so it covers none of the cell or at least K. We chose this: the argument is one
sentence, and the ledger stores only the cells.

## The price

40 hospitals share 2,000,000 records by Zipf's law with exponent 1, so the largest holds 23%. Each run is a challenge of 200
scores, and the absent hospitals are drawn afresh for every score. Figures are means of 100 runs, from
`go test ./internal/cohort -run Coverage -v -coverage-runs 100`.

| absent from each score | records covered with cells | with K alone | cells at the end | runs that leaked: cells | K alone |
| --- | --- | --- | --- | --- | --- |
| one of all 40 | 86.7% | 97.5% | 7.7 | 0 | 100 |
| four of all 40 | 54.5% | 90.0% | 7.6 | 0 | 100 |
| four of six unreliable ones | 82.3% | 90.0% | 3.5 | 0 | 100 |

No score stayed pending. Each leak was confirmed by carrying out the combination that `Exposed` returned.

The second row is the rule's real cost. Cells never merge, so after enough churn there are seven or eight that cannot split,
and each absence takes a whole cell out. It is a harsh case, with a different tenth of the hospitals down for every score.
A hospital that is back costs nothing: with everyone present, coverage is complete whatever the cells are.

## Choosing the split

The absent hospitals take along enough others to make a fair cell, and we want those to hold few records. Usually the
smallest will do. But a large absent hospital needs a third of its own records beside it, and finding the cheapest set that
reaches a given sum is subset-sum. The ledger cannot run an unbounded search, so it runs branch and bound for at most
32,768 steps and keeps the best split found. Stopping early can cost records, never privacy.

- On cells of up to 11 it matched brute force in 5,000 random cases. The search is complete up to 14 present hospitals.
- On the 40 hospitals above, against an exact dynamic program, it left out 623,268 records without the largest hospital,
  where the best is 623,264. It was exact without the second, third, fourth, fifth or smallest.
- The slowest choice took 0.4 ms for 40 hospitals and 2.4 ms for 1,000, on a shared 32-core machine.

## Known weaknesses

- The search counts records, not hospitals. Without the largest of 40 it leaves out 11 others, and without the largest of
  1,000 it leaves out 284 small ones, where a few middling ones would have cost nearly the same records.
- It looks no further than the present score. Another split might serve later absences better.
- The 75% limit bounds a hospital's share of its cell's records, not of each class. A class that only one hospital holds
  still shows that hospital's row.
