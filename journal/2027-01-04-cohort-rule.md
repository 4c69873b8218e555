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
up after 12 s on 200 cohorts of 400 with K = 20. We kept it for the audit.

**Cells**: hospitals that have always been in or out together form a cell, a cohort is made of whole cells, and a cell splits
only into two parts of at least K, in neither of which one hospital holds over 75% of the records. Any combination of sums
gives all of a cell one coefficient, so it covers none of the cell or at least K. We chose this first: the argument is one
sentence, and the ledger stores only the cells. Commit 61cd02f has this rule, and the next two sections measure it.

**Cells and patches** replaced it. See [below](#cells-and-patches).

## The price of cells alone

40 hospitals share 2,000,000 records by Zipf's law with exponent 1, so the largest holds 23%. Each run is a challenge of 200
scores, and the absent hospitals are drawn afresh for every score. Figures are means of 100 runs, from
`go test ./internal/ledger/cohort -run Coverage -v -coverage-runs 100`.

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

## Cells and patches

On `churn.json` cells alone reach a median of 0.70, of 0.91. Three outages use up the splits, and each absent hospital then
takes its whole cell along. Seven or eight cells are a space of seven or eight dimensions, where 40 hospitals have room for more.

The plain alternative is to keep a basis of the opened cohorts and admit any new one that leaves the span safe. We did not
build it in that form, for two reasons. A full span of arbitrary cohorts holds few other cohorts, so a later absence could leave
every score pending, for good if the hospital never returns. And counting hospitals is not enough: general combinations can weight
one hospital at 99%, or give away the parity of its count.

So the cells stay as a floor, and the spare dimensions go to *patches*: the absent and a few small others, across cells.

- **At least K.** For every set of patches, each cell contributes the lesser of its hospitals in none of them and in exactly
  one. If that adds up to K, no combination covers fewer, in any modulus. It is a count of bits over at most 2^13 sets.
- **At most 75%.** For each hospital, least squares finds a change in the others' results that would hide a change in its own.
  On a lone cell this is the old limit exactly. It is the rule's only floating point, with each product rounded explicitly.
- **Only for an absence that lasts two seals,** and wins 3% of the records. Hospitals fail and return a moment apart, and
  the sets seen in that moment would use up the 14 patches.

### Simulated, on the workloads' own faults

Arrivals and victims are the workloads'; a hospital needs 0.3 to 2.8 s to report, and comes back over 1.2 s.

| mean coverage | cells alone | with patches | reachable |
| --- | --- | --- | --- |
| `churn.json`, seeds 1 to 5 | 0.762 0.601 0.677 0.837 0.783 | 0.917 0.826 0.853 0.929 0.927 | |
| `churn.json`, median and worst of 21 seeds | 0.697, 0.476 | 0.867, 0.701 | 0.909 |
| `rush-faults.json`, seeds 1 to 5 | 0.981 0.920 0.977 0.977 0.981 | 0.984 0.949 0.979 0.984 0.985 | 0.985 |
| `wide.json`, seeds 1 to 3 | 0.982 0.984 0.988 | the same, with no patch | 0.985 |

Nothing stayed pending. We tuned the constants on these same seeds of `churn.json`, so the next table matters as much.
It is 20 runs of `go test ./internal/ledger/cohort -run Coverage -v -coverage-runs 20`, on 40 hospitals.

| outages | absent from each | cells alone | with patches | reachable |
| --- | --- | --- | --- | --- |
| 10 of 30 scores | four of all | 67.3% | 86.6% | 89.1% |
| 50 of 30 scores | four of all | 56.3% | 67.4% | 90.1% |
| 50 of 30 scores | two of all | 75.6% | 83.9% | 94.9% |
| 50 of 30 scores | one of all | 87.7% | 93.6% | 97.5% |
| 50 of 30 scores | four of six | 80.7% | 85.3% | 89.1% |
| 200 of one score | four of all | 54.1% | 53.0% | 90.0% |
| 200 of one score | one of all | 86.9% | 87.8% | 97.5% |

Patches postpone the price of cells, and do not remove it. `churn.json` has eleven outages, which is about what they can absorb.
No rule can serve every outage, since each new cohort that is no combination of the old ones costs a dimension out of 40.

### On real processes

Ten runs side by side on a shared 32-core machine, on a light copy of `churn.json`: the same 40 hospitals and faults, but 4 members,
40,000 records, one two-class challenge and 160 linear models. In each, nothing was pending, wrong or lost, and no promise broken.

| seed | 1 | 2 | 3 | 4 | 5 | median |
| --- | --- | --- | --- | --- | --- | --- |
| cells alone | 0.756 | 0.691 | 0.688 | 0.776 | 0.764 | 0.756 |
| with patches | 0.916 | 0.845 | 0.865 | 0.929 | 0.931 | 0.916 |

The machine was busy, with a slowest wait of 41 to 51 s, and a seal that comes late finds more hospitals back. That flatters both
rows. An earlier try, under a load of over 1,000, had a median wait of a minute and gave cells alone 0.90 to 0.96. We discarded it.

The file itself, run once with patches on its own seed 9, gave **0.764**, with nothing pending, wrong or lost and a slowest 1% of
12.2 s. The simulation gives 0.760 for that seed, of 0.902 reachable. We did not run cells alone at full size.

### What went wrong on the way

- The first version had a median of 0.845 but a worst seed of 0.53. Without the 75% test it had 0.885 and 0.825, so that test was
  the cost. We guessed that least squares was too cautious, and reweighted it up to 12 times: the worst of 31 seeds stayed at 0.48.
  The cause was the split, which put the largest hospital in a cell at exactly 75%, so that no patch could touch that cell.
  Splits now prefer 5/7. That alone took the worst seed to 0.71, and four reweightings then took the median from 0.853 to 0.869.
  Limits of 2/3 and 3/5 did worse.
- The audit's search went through every class of hospitals, in or out, which we did not expect to finish on 20 dimensions. It now
  follows parity checks. It decided ten histories of each shape tried, up to 100 hospitals with K = 6 and 1,000 with K = 5, within
  a quarter of its budget. That is a measurement and no proof. Its work grows exponentially with K, so above 6 there are no patches.
- The benchmark's history checker knew only cells, and its search for a leak gave up silently after 2,000 sets. It now tries
  all, says so if it cannot, and looks for combinations over the 75% limit by a method of its own.

As a check from outside, a linear program (SciPy) found the greatest share that any hospital can have in any combination, for the
first challenge's final history in each of the 21 seeds: 74.8%. We planted five bugs in the rule. The tests caught two, and four once
we had added two tests. The fifth checks a new patch on fewer cells than it should, and we had no history in which that showed until the review below.

## A hostile review of patches

A hostile reading of the rule found no leak. Times are from a shared 32-core machine with a load of about 80.

**The search.** Each history's cells and patches went to `Exposed`, and to a new exact simplex in rationals (package `dominance`)
that gives each hospital's greatest share. Their span holds every opened sum, so this asks more than the rule promises.

| search | size | under K, or over 75% |
| --- | --- | --- |
| every state that any absences reach, K = 2, 5 or 6 hospitals | 647 panels, 53,827 states, 47,288 with patches | 0 |
| 25 outages, K = 2 to 6, 3K to 8K hospitals, sizes up to a million apart, latecomers, lasting losses, half the outages near an old patch | 1,207 histories, 5,492 patches | 0 |
| the same, with the fifth planted bug | 325 histories | 8 |

The full search did not finish in 200 s once it included 7 hospitals, so for the K of 5 and more that the ledger allows we have the two
arguments, which we checked by hand, and the random search. Training panels use the same rule, with a job's other seats as the absent; we read that
path and did not search it separately.

**The fifth bug** leaks in opened sums. A patch is safe on the cells that it cuts, but combined with an older patch it strips the cover from
a hospital in a cell that only the older one cuts. Two such histories are now `TestAPatchIsCheckedOnTheCellsOfOlderPatches`.

**Hospitals could slow consensus.** One search was bounded, but the number in a block was not. By choosing which tallies to report on,
hospitals made 20 tallies seal in one block, which made 9 patches. A search that finds nothing took up to 370 ms and uses up no patch, so that
could be repeated for ever. The test of whether a training job can still seal could search too, and threw the result away. Now only a seal searches, and the ledger
then waits in proportion to the work, up to 3 s, before any panel searches again. We did not take a fixed pause, which would have charged as much
for the many searches that end at once. With 24 hospitals and four outages of three, real processes covered 71.2% of the records with the
ration and 72.1% without, one run each. The tables above were made without it. A seal with no search took at most 3 ms for 1,000 hospitals and 22 ms for 4,096.

**Members agree.** The compiled package has no fused multiply-add for arm64 or `GOAMD64=v3`; with the conversion in `times` removed it has 7 and 6.
We read the instructions, and did not run on arm64. A NaN fails every comparison that would admit a patch, and the rule uses no map's order.

**Getting stuck.** Of the 30,175 outages above, 104 had no cohort where cells alone, on the same outages, had one. For 2,177 it was the other way round.

**The history checker was less strict than before,** in three ways. Each now has a scene that it passed and must fail.

- Its search for a share over 75% was approximate. It caught all of 113 random breaches, but missed 2,047 of 6,475 that were one record over the
  limit. It now uses the simplex.
- It accepted a wasteful split whenever no better one kept to 5/7, even if the split that was made did not keep to 5/7 either.
- After the first patch it compared a cohort only with earlier ones. It now also compares it with whole cells, as they were before that patch.

Its floating-point search for fewer than K agreed with `Exposed` on 536 random histories, 84 of them with a leak. The stricter checker raised no false
alarm on 60 simulated histories. On who is left out it is still weaker than it was for cells, since cohorts do not show which cells a patch has divided.

## Known weaknesses

- Patches give more groups of K − 1 that could collude against a last hospital, and the board has more cohorts to group scores
  by: 26 against 18 on the larger challenge of `churn.json`.
- A search for a patch is bounded at about 30 million steps, and runs once for each outage. The slowest took 30 to 490 ms by the
  clock, on a shared 32-core machine with a load of 200 to 1,000. Hospitals can ask for one every second seal, so they are rationed.
  At the worst, one block in every three seconds still takes that much longer.
- A tally with no cohort of cells or old patches stays pending, though a new patch might have served it. Since a patch divides
  the cells that it cuts for good, that can happen where cells alone would have served.
- The search for a split counts records, not hospitals. Without the largest of 40 it leaves out 11 others, and without the largest of
  1,000 it leaves out 284 small ones, where a few middling ones would have cost nearly the same records.
- It looks no further than the present score. Another split might serve later absences better.
- The 75% limit bounds a hospital's share of its cell's records, not of each class. A class that only one hospital holds
  still shows that hospital's row.
