# A half-year on the real rules, and what readers show

## The problem

The design of [epochs](2027-01-10-epochs.md) came from a model of the rules, with no liars. Runs on real nodes last minutes, so they never use up patches or the fund.
And a score that differs a little from its base had to be shown without being passed off as one on the same patients.

## The half-year

`internal/lab/season` gives `ledger.Apply` the blocks that a consortium would make, and skips the time in which it would rest. Seed 1, with 300 teams and 12,000 submissions. *Before* is `c9a26380`, and *after* is `32e3f238`.

| hospitals | | time to a rank: p50; p99 | time with 95% in one ranking | coverage of the reachable; last third | tallies for each submission |
| --- | --- | --- | --- | --- | --- |
| target | | 10 s; 6 h | 99% | 90%, and 80% at 1,000 | 1.5 |
| 40, honest | before | 3 s; 26 min | 100% | 97%; 97% | 1.57 |
| | after | 3 s; 21 min | 100% | 97%; 97% | 1.23 |
| 40, with liars | before | 3 s; 34 days | 97% | 97%; 97% | 1.61 |
| | after | 3 s; 66 min | 100% | 93%; 93% | 1.36 |
| 250, honest | before | 3 days; 118 days | 53% | 93%; 88% | 3.73 |
| | after | 3 s; 2 h 36 min | 100% | 94%; 93% | 1.13 |
| 250, with liars | after | 3 s; 4 h 26 min | 100% | **89.7%**; 91% | 1.39 |
| 1,000, honest | after | 6 s; 4 h 23 min | 100% | 88%; 87% | 1.38 |
| 1,000, with liars | after | 6 s; 4 h 35 min | 100% | **70%; 64%** | **1.59** |

The last row is from `0e3e2d28`. The old rules were not timed at 1,000: that run was stopped after 75 minutes of CPU, and the model had given them 72 days and 6%.

The bold misses led to two changes of the rules: a base widens in smaller steps, and a large hospital is split off with few others. At `5b051d0e`, with liars, 250 hospitals have 90.3% and 1.40, and 1,000 have 85% (84% in the last third) and 1.49, with a p99 of 4 h 46 min.
Those two margins are thin, and the changes were chosen on this one seed.
No combination of the sums exposed a hospital in any run, with up to 5,343 different ones, and every charge was right.

Before that, at 1,000 a panel had no further patch after its 14th. A base with a new patch had all the records that were up, and one without had 80% to 96%.
The honest run reached that ceiling on day 113. Liars cause more epochs: 37 against 28.

## Which rule for a narrow score

The same player takes a workload's faults. These are 12 draws of the victims of `season.json`, and 6 of the faults of `rush-template-faults.json` pressed into five minutes, at `36789f6b`.

| a first score that would not be ranked | season: coverage; fewest hospitals; made again; p99 | rush: the same |
| --- | --- | --- |
| goes at once | 50%; 5; 99%; 8 s | 96%; 24; 89%; 7 s |
| waits 25 s, unless it has nine tenths of what has reported | 79%; 15; 93%; 30 s | 96%; 24; 89%; 24 s |
| **waits 50 s, unless it has that** | **98.7%; 25; 18%; 50 s** | 96%; 25; 86%; 35 s |
| always waits 50 s | 99.7%; 30; 2%; 50 s | 97%; 25; 75%; 66 s |

Always waiting is best on the season, but in the rush it takes the p90 from 3 s to 48 s, for one point of coverage. The chosen rule is the only one that meets the season's targets and keeps the rush's p99 under a minute.
It is not free: the season's median wait is 31 s, where it was 3.

On real nodes, at `b0bd543f`, it gave 98.7% of the reachable records, 30 hospitals at least, 22 of 100 made again, a p99 of 46 s, and 50 s to a rank. That run had the file's 40 hospitals and 48 faults,
but only 4 members, 100 submissions and 40,000 records, to fit on four cores.

## What real nodes found, and the player did not

- **A debt put out an honest hospital.** It came back after 20 s and did the new work first, so an old second score passed the patience. In the player all work takes two seconds. It now gets a respite.
- **A hospital took 74 s to restart on full cores,** since it first timed a model at low priority. Short kills became long absences. It now starts at once.
- **A hospital that delivered only unproved reports earned a new wait with each.** The outside check found that. A vain wait is no longer repeated.

The first two came from running four rules at once on four cores, which was a mistake as a comparison: its waits said more of the load than of the rules.

## Ties for a score that lacks records

| option | why not |
| --- | --- |
| The proved bound, which for an accuracy is the missing share itself | A score that lacks 5% would be tied with every other. |
| Sampling error, as if the missing patients were like the rest | On two million records that is under 0.0001, and sites differ by far more. |
| Take an allowance off the figure that ranks | A silent hospital could then push a rival down by more than it really moves the figure. |
| **The missing share, times 0.1 or half of an error, in the ties alone** | Chosen. It is an assumption: about two and a half times the 0.04 by which the model's sites differ. |

So a live board can put a lucky partial score first, with its row saying so. The result is on identical patients.

## What changed for old boards

Their figures and first groups are as pinned. One rule went: until a board of version 2 had a score of version 3, an unproved score over the first group's hospitals gave way to a later, wider one. It is now always listed.

The readers did not get smaller. They had already lost the rules on which group leads, and they gained the base, the gaps and the audit of epochs.

## Wrong guesses

- Three caches read a whole board again when a hospital enrolled late, since that once changed every score's coverage. It no longer did.
- The half-year allowed a liar's victim the patience and ten minutes. Scoring 300 teams again takes 15 where one tally runs at a time.
- The outside check's first deadline after an absence was set to the new wait and 25 s, where it had been 40 s in all. A score took 78 s behind a backlog on busy cores, since the wait runs with the ledger's blocks. It is now the wait and the old 40 s.
- A planted bug that stopped all second scores was no longer caught, since its fault of 14 s now leaves no score narrow. Its hospital now cheats instead.
