# Attacking the centred round

An independent test of [the centred round](2027-01-10-the-centred-round.md), before it became a default. Rates of winning are simulated, with 60 models on the four real test sets, ε = 8, and 50 to 300 finals in a cell.

## What was found
The privacy argument held. The faults were all in what one lying hospital can do to the order, and had one cause: a liberty that is small beside a plain final's noise is large beside a tenth of that.

| a hospital that | before | after | in a plain final |
| --- | --- | --- | --- |
| takes its withdrawals off one finalist ([C3700](bugs/C3700-one-hospital-chooses-a-centred-winner.md)): the true sixth wins | 88% to 100% | 0% to 46% | 31% to 44% |
| chooses the spare after seeing the first coin ([C3701](bugs/C3701-a-second-toss-by-choosing-the-spare.md)): the true sixth wins | 66% to 75% | 44% to 56% | 50% to 56% |
| pushes the best model out of those kept ([R3400](bugs/R3400-one-hospital-puts-a-finalist-out.md)): it ends among the last five, on the two noisiest sets | 11% to 33% | 0% | 22% to 41% |

With honest parties, the narrow ties left out the lost weight ([R3401](bugs/R3401-ties-left-out-the-lost-weight.md)), and a final of 1,000 showed a baseline of 0 ([R3402](bugs/R3402-a-baseline-from-a-swamped-table.md)).

## What held
- **The noise.** The sensitivity was worked out again by hand. The variances of 6,000 draws cost 24%, 4.9% and 72% of the budget, and the spare's 72%, each good to a fiftieth of itself. The spare's noise is uncorrelated with the first round's.
- **The rules.** In 150 drawn histories with silent, lying, retired and revoked hospitals, finalists set aside, and recoveries, no rule failed and no budget was passed. Each sealed final ended, with at most one of the sums and the spare.
- **Real nodes.** Subgroups, a board with other bins, a widened cohort, a member replaced between the rounds, one lying member of four, a lying hospital, both kinds of recovery, and a stream of withdrawals.
  Also 2 and 1,000 finalists, equal models, risks of only 0 and 1, waived bins, 128 bins, and 100 records. The test did not run three liars of twelve, restore an old disk, or measure a step's time against its records.
- **Evidence.** No step's receipt passed with any field changed or left out. The audit found each of twelve false steps.

## What remains
- One hospital that widens its noise still makes a friend win half of the time, as in a plain final.
- Three to ten colluders who know the leaders' models raise a near friend's chance by up to about 20 points on the real fields, where the design had 2. If the leader's whole lead lies in 2% of the patients, ten can hide it:
  on a made-up field of 40,000, the second then wins 52% of finals, against 8% without them and 25% in a plain final. The exact place was within `tied` in all of those.
- A postponed finalist is ranked by its first round, with twice a plain final's noise. One hospital can bring that about only where the cohort cannot do without it.
- The limit of 5% goes by noisy counts, and takes any under two deviations as 0. Honest fields lost 2% to 5%, down to 300 records or ε = 1, but colluders could hide about ten more records in each class.
