# A hospital that has just been killed

## The problem

In `national.json` three of 250 hospitals are killed every 45 s, for 120 s. Each kill cost every pending score 4 s, which is what the ledger waits on a quorum's word that it hears nothing.
The targets are a p99 of 5 s, one ranking, and 90% of the reachable records.

## The options

| option | |
| --- | --- |
| wait 1 s in the place of 4, for all | on a narrow panel every restart would then spend splits and make scores narrow, which is what the 4 s prevent |
| seal at a share of the reports | slow hospitals would be left out for being slow, against promise 14 |
| **pass over a hospital whose streams have ended, if the score is ranked without it** | a quorum says so after 0.5 s; the sum obeys the same rule as any other, though a restart can now spend a split or leave its cell out, as a longer absence does |

The last was built (`7c731a75`). It applies to first scores on a base with a tolerance, which takes over 50 hospitals. A hospital that hangs, or whose line is cut, ends no stream, and still costs 4 s.

## What it gains

In virtual time, with 12 draws of the file's victims, where a score with nobody away takes 3 s:

| | p99 of a first score |
| --- | --- |
| before | 6 to 7 s, and 31 s in one draw |
| after | 3 s in six draws, up to 6 s in five, and 31 s in that one |

The 31 s are the wait for a hospital without which the score would be narrow. Coverage of the reachable records is 96.0% to 98.3%.
**One ranking is not met at all times.** 95% of the teams are in one for 39% to 100% of the run, and for 88% with the file's own draw. A score that lacks too much waits minutes for its second, which begins only in a gap between outages. All are ranked in the end.

On real nodes, with 4 members, 56 hospitals and 7 kills, each run once: the scores after a kill took 4.7 to 5.4 s before, and 1.0 to 1.6 s after. The p50 went from 1.60 s to 1.29, and the p99 from 5.41 to 4.05.
A few scores of the second run took 3 to 4 s with no kill near them, and that is not explained.

## The half-year

The half-year's hospitals fall silent, as before. With `-killed` their streams end. Coverage of the reachable records at 250 hospitals, with liars, in all and in the last third:

| seed | silent | killed | killed, with an epoch once absences cost 2/3 of the tolerance |
| --- | --- | --- | --- |
| 1 | 90.3%; 92.4% | 89.1%; 90.6% | 92.2%; 92.0% |
| 2 | 84.0%; 77.0% | 84.7%; 79.7% | stopped |
| 3 | 92.0%; 89.0% | 92.0%; 89.1% | 90.2%; 85.7% |
| 4 | 88.1%; 84.4% | 87.4%; 83.6% | stopped |

So passing over changes little, but **the target of 90% in both holds only for seed 1, on which the rules were chosen, and only with silent hospitals.**
Eight times the work to search for a patch gave 88.9%, 83.7%, 91.2% and 88.1%. Neither that nor the earlier epoch was kept.
