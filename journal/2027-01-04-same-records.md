# A later challenge on the same records

## The problem

A patient could be in one challenge, for ever: a hospital refused any set that overlapped one that it had enrolled. That is safe, and it is not how
medicine works. The same admissions are studied for death, then for length of stay. Even a challenge that was withdrawn for a typing error kept its patients.

Two things must then hold across challenges. No combination of the sums of both may cover fewer than K hospitals, and both must keep to one budget.

## Cohorts

| option | verdict |
| --- | --- |
| The later challenge reuses the first's panel. | No. Class counts, feature commitments and the key all belong to an enrolment, and another target needs new ones. |
| It starts from a copy of the first's cells. | No. Two copies split apart while both are open, and the difference of two splits can be one hospital. |
| One history, which names hospitals and not seats. | Chosen. A hospital that has not enrolled in a challenge is simply absent there, so the cohort rule itself did not change. |

We first meant to ask every enrolled hospital and let each seal sort it out. That fails twice. Noise is sized for nine tenths of those asked, so a panel that must
always leave out five of twelve would overspend on every score. And the first challenge's absences could split the cells so that each holds someone who stayed out of the later one, which then
has no cohort at all. So the later panel makes the splits that it needs when it opens, and asks only those that a cohort can have.

A final had no cells, since it is sealed once. Its cohort now becomes the first cell, and a later final is chosen against that.

## The same patients

A subset looked harmless, and is not. If one hospital drops 100 patients, the same model over the same cohort in both challenges differs by exactly those 100.
So each hospital brings all or none. The ledger can compare only their number. We thought of a commitment to the sorted ids, but the hospital would make that too, so it would
guard against nobody, and sets without ids could not have one. The hospital compares the two files, which it must keep anyway.

## The budget

| option | verdict |
| --- | --- |
| One account, spent by whoever comes first. | No. Every team is promised its scores, and another challenge could spend them. |
| What the first has not spent at its close is handed on. | No. Scores and second scores can be sealed long after a close, and a withdrawal would add budget. |
| A fixed part for each, given at admission. | Chosen. The rules for one budget apply to a part unchanged, and no order of seals matters. |

The spec keeps the whole budget and the share that it leaves, and not just its part. So ε means the same on every page, and a hospital's `max_epsilon` needed no change.

Exact counts first and noise later is refused as well as the reverse: both could be open at once, and the later ε would be false.

## How it was checked

A fifth kind of schedule in the simulation draws up to four challenges with different hospitals, latecomers, subsets, withdrawals and finals. The audit checks it by linear algebra over hospitals' names. 2,000 fresh schedules passed. With the test sets' history unshared, 55 of the usual 100 fail, and with only the finals' unshared, 8.
