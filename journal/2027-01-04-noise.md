# Scores that cannot be probed

> **Superseded in part.** Each hospital's noise now has [signs of its own](2027-01-04-cheaper-proofs.md).

## The problem

We promised that no per-record result leaves a hospital, and it was false. A team chooses the bin into which each patient falls, and we published
exact counts by outcome. On real nodes, within its quota and with `audit` passing, one team read the outcomes of 2,646 of 2,646 known patients in 48 s.
Knowing nobody, it read 11 whole records. We corrected the README first.

An exact count of a function that the team chooses can always be subtracted from another, so the cheap cures fail. An earlier study tried them:

| cure | what beat it |
| --- | --- |
| decrypt only the matrix | 42 outcomes a day |
| hide small cells | padding: 63 of 63 |
| screen models | two honest-looking logistic models whose biases differ by 0.0001 read ten |
| a budget for each team | ten teams together guess 99%, in simulation |

So hospitals add noise, under one budget for each set of records. Noise ruins scores on small sets, so there is no default: a challenge file must choose.

## Whose noise, and of what shape

Members cannot add it: whoever knows the noise can take it off. So it goes in the reports, in ciphertexts of its own. The true counts keep their constraints
and their proof of inference. Training's discrete Gaussian must be allowed to reach 14σ, so a cheat could add 196 times a hospital's variance. The sum of four uniform integers
reaches 3.5σ, or 12 times. We took that, and charge it in training's units, with training's conversion to ε.

## Where to toss the coin

A bound alone lets one hospital of 40 send the extremes in every cell, and push a friend's accuracy by 4.3 standard deviations of the noise. A coin must say which way noise points.

| | the spot check's coin, one for each hospital | one coin after the seal, signs for each hospital | one coin after the seal, signs for the whole sum |
| --- | --- | --- | --- |
| a hospital that sees its signs and goes silent if they are bad | gains 0.48σ on the scores that it is in, among 40, and 1.2σ among six | sees nothing until it is too late | the same |
| a member's work for a score, 40 hospitals | none if inference is sampled; otherwise 9 ms | 5 ms, and reading every report again | 0.65 ms |
| the same, 988 hospitals | none, or 220 ms | 110 ms, and the reading | 0.65 ms |
| added to the wait | none if sampled; otherwise a round trip and a sync | one message between members | the same |
| the spread, with one cheat among 40 | 13% more | 13% more | 13% more |
| with three together | 35% more | 35% more | 90% more |
| threshold | must be over 2f | any | any |

The gains are from 200,000 simulated tallies, and the spreads follow from the variances. The times are sums of benchmarks of the parts, on a busy machine: a coin share 0.13 ms, checking and combining
nine 0.32 ms, checking a hospital's coin 0.10 ms, adding the noise of 100 cells to a sum 0.20 ms, and decoding and adding one hospital's noise 0.11 ms. Only the last column was built in full.

**For the spot check's coin:** it is already tossed in the rush, so it adds nothing to the wait, and there would be one toss and not two. **Against it,** on a hostile reading:
a hospital learns its signs before it reports, and silence is free, since punishing it would let one bad model bar honest hospitals. A board keeps the best try, so
the pushes that count are the large ones. The noise would have to be committed to before the coin, and opened afterwards, in a proof that does not otherwise know of it. And the
coin is not tossed at stride 1, or for a model that is not proved, so it would be needed there for noise alone, at a cost that grows with the hospitals.

So it is tossed after the seal. The first plan then gave each hospital its own signs. But a member sums reports as they come, and keeps one report's worth of memory for each open tally.
Signs that arrive after the seal would make it keep or decode every hospital's noise again: 32 MB or 110 ms for each tally at 988 hospitals, on the nodes that are already the bottleneck.
One sign for each cell of the *summed* noise gives the same mean, and the same distribution when all are honest, for no work that depends on the hospitals.
The price is that colluding cheats add up in step. They still cannot choose the direction, and the final has one try and little noise. We took that price.

On real nodes, one hospital of five sent the extremes on 1,000 tallies. It got 0.003 of its push, with a standard error of 0.018, and widened the spread by 74%.

A share names the coin that its signer used, and a false share is judged under that coin. So a dispute or an audit needs no toss of its own.

**What it costs.** `desk.json`, in three alternating runs each on an idle machine with 32 cores. Every count was exact in all six.

| | median wait, s | p99, s | a member's CPU for a score, s |
| --- | --- | --- | --- |
| exact counts | 0.94, 0.78, 0.78 | 3.40, 2.59, 2.61 | 0.316, 0.285, 0.288 |
| with noise | 0.79, 0.80, 0.82 | 2.69, 2.67, 2.92 | 0.291, 0.294, 0.308 |

The first run was disturbed by the host. The median grows by about 0.02 s. On the step from seal to score, the p99 grows from 0.20 s to 0.35 s, which is one more block.

**We underrated the price.** We had looked at one cheat and at three. A later [hostile reading](2027-01-04-spot-check-review.md) simulated a team's best of 600 tries with more: it gains 1.0 points of accuracy
if ten of 40 hospitals collude, and 4.5 if all do, where the spot check's own bound is 0.27. Signs for each hospital would divide a large coalition's gain by about the square root of its size, for
0.11 ms a report. [That has since been built](2027-01-04-cheaper-proofs.md#signs-for-each-hospital).

## The budget

- **One account for a panel,** and not one for each hospital as in training. It overcharges a hospital that was absent, and saves writing 988 records at every seal.
- **Noise is sized when each tally begins,** and not when the challenge opens. A challenge that opened with five hospitals and grew to 40 would otherwise have three times the noise that it needs, for good.
- **A share pays for nine tenths of the panel, and there are 5% more shares than scores.** Together those raise σ from 423 to 464 among 40 hospitals. A full cohort then costs 0.83 of an even part of the budget,
  and the average cohort can fall to 34 before the teams' last scores are at risk. Room for scoring every submission twice would have raised σ by 41%, and missed the target for the error.
  So scoring again takes only what the teams' remaining scores do not need. Under the faults of `desk-faults.json`, on 80,000 records, all 368 scores and 112 second scores were paid for, and every count was exact.

## What the tests found

**One score must not take a whole budget.** We believed that 2% covered the difference between 16 uniform integers and a Gaussian. An exact convolution agreed for every large case: at 188,042 scores δ is 1.34·10⁻⁷, and a
Gaussian's is 1.33·10⁻⁷. But one score at ε = 1 over five hospitals had a δ of 4·10⁻⁸ where 10⁻⁸ was promised. Bounded noise has steep tails, and only a sum of several losses hides them.
A final with one finalist is such a case. No score may now cost over a sixteenth of a budget, and δ is then at most 0.43 of what is stated, for ε from 0.1 to 32.

**The error in AUROC was 0.0032, where we had planned on 0.0017.** That plan assumed bins of equal width. Bins had meanwhile come to follow the model, with a good many at low risks.
Noise in a low bin looks like positive patients whom the model ranked last, which costs AUROC four times what noise in a high bin gains. On 2 million records with 20% positives, for models with an AUROC of 0.7 to 0.9:

| bins | error from noise | what the bins themselves hide |
| --- | --- | --- |
| standard | 0.0030 to 0.0033 | 0.0009 to 0.0045 |
| chosen from a sample, as without noise | 0.0022 to 0.0024 | |
| chosen from a sample, crowded where the positives are | 0.0016 to 0.0019 | 0.0006 to 0.0010 |
| spread wider, for want of a sample | 0.0021 to 0.0023 | 0.0006 to 0.0007 |

So with noise, bins follow the square of a record's rank. The target of 0.002 is met where the challenge has a sample, and missed where it has none. Dropping the bins that hold only noise
might close that gap. We did not try it: it biases the figure, and a team could park its doubtful patients in bins that are dropped.

Accuracy's error is 0.00093 whatever the bins, because the counts are first moved to add up to the known number of records. All 95% intervals covered 93.9% to 96.5% of the time, in 3,000 trials of each case.

**The attack that the tests keep** deals all 560 patients into the bins of each of 20 models, and solves the 640 equations by ridge regression. One patient to a bin would be weaker under noise, since each is then measured once.
It guesses 100% with exact counts, 49% to 50% under a budget for 300 teams, and 67% under one for its 20 scores alone. The bound for that budget is 77%. It gets less because the narrowest noise that we allow is wider than that budget needs.

## Left open

The [threat model](../docs/explanation/threat-model.md#noise) has the list. The largest item is that a model which recognises a hospital's records still reads its overall result.
Scores before the close could leave out subgroups when there is a final, which would lower σ by √2 or more. We did not do that: the forecast shows an organiser what subgroups cost.

## The attack, with and without noise

In this attack on real nodes, one team sent 20 crafted models against 560 patients whose outcomes were fifty-fifty, so blind guessing
gets 50% right:

| noise | outcomes guessed | whole records read, of 14 tried |
| --- | --- | --- |
| off | 100% | 14 |
| ε = 8, for 300 teams with 600 scores each | 49% | 0 |
| ε = 8, for those 20 scores alone | 67% | 0 |

## Errors and coverage at full size

On 2 million records with 20% positives and σ = 464, in 32 bins chosen from the sample, the error was 0.0016 to 0.0020 in AUROC and 0.0009 in accuracy. Intervals covered 94% to 97% of the time.
