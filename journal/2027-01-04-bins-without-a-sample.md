# Bins from a small sample, or from none

**The problem.** AUROC must be within 0.002 of scikit-learn's, average precision within 0.01 and the Brier score within 0.001, with no effort from the team.
[The first bins](2027-01-04-bins.md) met that with a sample of 2,000. They missed with 200 and with none, and the test for no sample had been loosened to 0.01.
A model that could not be proved, sent from macOS or Windows, got the standard bins, which can be off by 0.48.

## What we did not do

| option | why not |
| --- | --- |
| Estimate the order within each bin from its neighbours | A team would gain by coarse bins: a model with two levels of risk would be credited with a smooth curve. |
| Terms that require a sample | Many consortia may publish no record at all. |
| Centre the bins on the prevalence in an earlier score | The same model would get other bins later, and so a new id and a new charge on its quota. |
| Score twice, with the second bins from the first histogram | It would close the gap, at twice the work and twice the privacy budget. |

## What we tried

These were tuned on seeds 1 to 4 and two real tables, 360 models in all, against the file's own risks.

| | misses, of 360 | the worst |
| --- | --- | --- |
| a sample of 200, as it is | 8 | average precision, 0.028 |
| **4,096 records mixed from pairs of those, and stretched about their mean** | 0 | |
| no sample, as before | 14 | AUROC, 0.024 |
| with naive Bayes's means and variances read, more bins where a weak model must lie, and each feature drawn by its splits' leaves | 5 | AUROC, 0.023 |
| **in place of the last, records annealed towards the leaves with small values** | 2 | AUROC, 0.007 |
| the same, colder | 5 | AUROC, 0.007 |

Boosting on a rare outcome was the hard case. Its thresholds isolate single positives, so the median made-up record had a logit of −2 where the median patient had −7.
A file does not say how many records a leaf held, but the populous leaves have the small values. Estimating each feature's distribution from that failed, since one wrong feature of eight
is enough to reach an outlying leaf. A Metropolis chain on whole records did better. The shares of the bins were then tuned by a random search on eight seeds. That
search gave no weight to an idea of ours, counting each distinct risk once, so we dropped it.

Features are now also followed through a ColumnTransformer's Gather and Concat, which used to make the guess a blind one.

## The result

Seeds 21 and 22 with 200,000 test records, and six real tables that the tuning never saw, each run once, through the integer model:
`go test ./internal/eval/trial -run FiguresAre -v -wide -study "23 0 hdfail rhc prostateSurvival Framingham dataDIVAT1 Dialysis"`.

| 64 bins from | worst gap in AUROC | average precision | Brier | misses, of 220 |
| --- | --- | --- | --- | --- |
| the whole sample | 0.0008 | 0.0049 | 0.0007 | 0 |
| 200 records | 0.0010 | 0.0064 | 0.0002 | 0 |
| no sample | 0.0018 | 0.0107 | 0.0013 | **3** |

So any sample now meets the mark, and **no sample still misses it, narrowly, for 3 models of 220.** On the tuning seeds a few boosters still miss by more, up to 0.004 in AUROC. No rule can
do better for every model: a logistic regression with no scaler says nothing of where its features lie. `challenge check` therefore warns an organiser who has no sample.
The test is back at the strict bounds for all three. Its own seed, 1, was among those that we tuned on.

## With no sandbox

An interpreter of ONNX in Go would have been some eighty operators. Whoever exports a model has Python, so the trial runs there, through a script of 15 lines, and gives the same bins and figures
as the sandbox. Without it, a model that cannot be proved is refused, where it used to get the standard bins and a warning. This has been run only on Linux, with the sandbox's library hidden.
