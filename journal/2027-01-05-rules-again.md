# The ledger's rules, read again

A second hostile reading of the rules looked at the places where two features meet: wider noise, revocation, finals, subgroups, training, quota and resharing.
It found [S81](bugs/S81-a-retired-liar-still-counted.md). The rules also changed for [S57](bugs/S57-failing-proved-model.md), [S65](bugs/S65-one-member-starts-a-job.md)
and [S80](bugs/S80-a-panel-too-wide-to-verify.md), so the golden ledger was made again.

## Fresh seeds, after those changes

Both drivers now draw one seed and count on from it, and say where they began, so that a run can be recorded. Each run below was made once.

| run | seeds | outcome |
| --- | --- | --- |
| `mixed`, 3,000 worlds | 752997752605 to 752997755604 | held |
| `make test-simulation SCHEDULES=400`, on each of 8 kinds of schedule | 1321914855557674410 and the 399 after it | held |
| the simulation alone, 700 of each kind | 685545960189735993 and the 699 after it | held |

The target's default of 10,000 of each kind was not run, since it takes over an hour on three cores.

Those worlds sealed 133,554 first scores, 17,241 second ones, 10,932 finalists and 17,968 rounds, and had 1,908 handovers. In 2,415 seals the noise had been widened.
What was left waiting is what the driver excuses: 3,527 tallies on panels with fewer than K hospitals, 2,234 that revocations left without a safe cohort,
67 queues of second scores with no budget to spare, and 13 finalists of [S10](bugs/S10-waits-for-ever.md).

## What the drivers do not draw together

`mixed` has no subgroups and no shared records. A trial copy with both ran 650 worlds, from 341053624696 (250) and 701207881209 (400), and was not kept.
Nothing panicked, and no audit failed. In the second run, once it knew that shared records share a budget, two things still broke the driver's expectations:

- A later final on the same records left out healthy hospitals, as the rule against subtraction can make it.
- A later challenge had no cohort, and its status said truly that it waited for more of the first one's hospitals.

Those worlds were not checked one by one against the rule. The copy also excused every tally that waited on such a panel, so it shows little about waiting.
