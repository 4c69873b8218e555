# A short tail when hospitals fail

## The problem

The p99 of `rush-faults.json` was 12.6 s. Its tail is the 10 s for which the ledger waits at each new absence. Less patience shortens that, but
a hospital that is given up on wrongly costs a split, and splits are for good.

## Both sides

- **Less patience** (`bccf58a`): the default silence is 4 s. It is one line. Signs of life come after 1 s, not 2.5.
- **The members' word:** the silence stays 10 s, but a hospital from which a quorum has had no bytes for 3.5 s is absent at 4 s. A closed connection is not enough,
  since a paused or cut hospital closes nothing, and one that restarts closes everything. So a hospital that owes a report pings its idle streams, also while it
  loads its records after a start. It takes a quorum, and any sign of life voids what was said, so neither f liars nor an old word can shorten anything.

One run each, with 40 hospitals and 12 members on an otherwise idle 32-core machine. No score was wrong, lost or pending, and no promise was broken.

| p99 in s; mean coverage | 10 s | 4 s | the members' word, first version |
| --- | --- | --- | --- |
| the faults of `rush-faults.json`, pressed into 110 s | 13.5; 0.906 | 5.5; 0.911 | **15.9**; 0.889 |
| the first 180 s of `churn.json` | | 5.3; 0.786 | 4.7; 0.790 |
| three members paused, and pairs of hospitals killed, paused or cut for 2 or 3 s | | 4.8; 1 | 5.3; 1 |

Hospitals are away for far more of the pressed run than of the whole, so its coverage is not the whole's.

## What failed

The first version had a member say nothing while it was short of cores, in case it was the one that was not reading. On a full machine with two members down, that leaves
no quorum, and the ledger waits the whole 10 s. The guard was needless: a member already forgets any time in which it could not look itself, and counts a hospital with an
unanswered request as heard. With 7 members, 15 hospitals and the same kinds of fault on four cores of a very busy machine, the p99 was 12.3 s with the guard and 5.5 s without.
Those are single runs under different loads. Another seed without the guard, with the machine busier still, gave 9.5 s at a median of 3.8 s. We have not repeated the table's run since, nor run the whole workload on many machines.

## The choice

We expected less patience to lose coverage to brief faults, and in these runs it lost none. The two are level, and less patience is far simpler.

We chose the members' word for what the runs do not hold. It gives up on a hospital only when less patience would too, and a quorum cannot hear it besides. So it still waits 10 s
for one that takes longer than 4 s to load its records, or whose sign of life is held up by a member. It also adds no signs of life, which at 1,000 hospitals are many entries.
Its price is a ping a second on each idle stream while a report is owed, and the old wait whenever fewer than a quorum will speak.
