# Bins of risk that each submission brings

> **Superseded in part.** Bins [from a small sample or from none](2027-01-04-bins-without-a-sample.md) are now chosen another way.

**The problem.** Risks were counted in 64 equal bins. At 0.9% prevalence a logistic model published an AUROC of 0.626 against a
true 0.699, since nearly all its risks shared the first bin. Rare outcomes are the usual ones in medicine.

**The study** is `trial.FiguresAreScikitLearnsAtAnyPrevalence`. It has ten kinds of model, among them a shrunk logistic regression,
naive Bayes and AdaBoost, whose risks are far from calibrated. Each is weak or strong, at four prevalences from 50% to 0.5%. Bins come from
other records than those that are scored, without labels, and a provable model is scored as its integer model. The shares were tuned on
seeds 1 and 2. The table is seeds 3 and 4, run once afterwards, with 200,000 test records:
`go test ./internal/eval/trial -run FiguresAre -v -wide -study "3 200000 0.5 0.1 0.02 0.005"`.

| bins | worst gap in AUROC | average precision | Brier | of 160 models, past 0.002, 0.01 or 0.001 |
| --- | --- | --- | --- | --- |
| 64 equal, as before | 0.48 | 0.45 | 0.0009 | 99 |
| 64 equal in log odds | 0.48 | 0.48 | 0.0046 | 60 |
| 64 from made-up records | 0.0040 | 0.0070 | 0.0004 | 7 |
| 64 from a sample of 200 | 0.0007 | 0.030 | 0.0005 | 7 |
| **64 from a sample of 2,000** | 0.0009 | 0.0058 | 0.0002 | 0 |
| 32 from a sample of 2,000 | 0.0021 | 0.012 | 0.0007 | 3 |
| 32 from made-up records | 0.020 | 0.018 | 0.0013 | 33 |

So the mark is met with a sample, and **missed by 4% of models without one**. The worst seen there, on seed 1 with 100,000 records,
was 0.0064: a weak logistic model with no scaler, whose graph says nothing of its features. `submit` says when it had no sample.

## Choices

- **The class changes at any edge,** and no longer at the middle one. On a rare outcome, half of the bins would lie above 0.5 and be empty.
- **No labels.** A sample of 2,000 at 0.5% has ten positives, whose quantiles say little. Spacing the upper bins by the logarithm of the
  rank puts them where a strong model's positives must be, whether or not it is calibrated.
- **Weighted points, and not quantiles.** A forest can put most records at exactly 0, and quantiles then coincide. With points, such a risk
  takes one bin, and the rest share the others.
- **The team marks tied bins.** scikit-learn's average precision takes a step at a tie, and a tree is all ties, so interpolating everywhere
  would overstate it. Leaving the mark out gains what adding jitter to the model would, which nothing could forbid.
- **The bound ignores that mark,** since nobody checks it. So a small tree shows a large bound, though its AUROC is exact.
- **A logarithm of our own.** The old rule rounded `math.Log` to 24 places, and a test showed that none of 63 values was near a tie. A team
  can now search for an edge that is, and split the members. A series of basic operations has the same bits everywhere.
- **Not tried:** a first tally to find the hospitals' own quantiles. It would need no sample, and would double the work and the privacy cost of every score.

The trial adds little to a submission. `model check` on 4,096 made-up records took 0.07 to 0.11 s in all, on a busy machine. The benchmark makes
its teams' bins with their models, before the clock starts, so its waits leave that out.

## Wrong guesses

- Made-up records with independent features, and over half of the bins kept as insurance, missed on 5 of 60 models, by up to 0.058 in average
  precision. Real features move together, so their risks reach further. Stretching each record by a random factor, and trusting the guess
  more where the model holds a scaler or thresholds, left one miss.
- That one was worse, at 0.027 in AUROC: boosting at 0.5%. Its thresholds are out in each feature's tail, so nearly all real patients lie
  where few made-up ones do. Crowding bins at the bottom too brought it to 0.0025.
- The range past the sample's top was first measured from its median. A forest's median is 0, so those bins were spread over 25 units of
  log odds, and average precision was off by 0.011. Counting each risk once brought the worst of that seed to 0.007.
- `audit` builds each row again by itself, and left the bins out. A script that submits through the command and then audits found that.

## A score that would be far off

A raw logit is held between 0 and 1 inside the sandbox, so the trial runs the model again with its score squeezed into that range, and
undoes the squeeze. A gap that the team can close stops the submission. One that comes of an organiser's few bins is a warning, or nobody could submit there.

## Small files that take gigabytes

The Parquet library believes every length. A page of two bytes that claims to be LZ4 made it double a buffer until the process died, and
122 kB of repeated ids took 1,891 MiB. A 261 kB npz took 1,034 MiB. Checking a file first would have meant a second parser for its footer, its
pages, each codec and each encoding. So a table now has a budget that follows its file's size, and Parquet is read by a child process that
ends itself above three times that. The same three files took 13, 191 and 24 MiB.
