# The C-index, MAE and a mean AUROC from tables of counts

## The problem

A score is a sum of counts, so a time to an event and a number must each become a table of truth against prediction. Every cell costs a ciphertext and
a range proof in each report, and gets its own noise. We wanted the smallest tables that keep the C-index within 0.005 of scikit-survival's, and MAE and RMSE
within 2% of scikit-learn's, with nothing for an organiser or a team to choose.

All trials fitted models, grids and bins on a third of a table, up to 2,000 records, and scored the rest. The first ones were in numpy. `make test-outcomes` repeats
the chosen design with the product's own code.

## The time to an event

Seventeen studies that SurvSet ships, among them SUPPORT, GBSG2 and flchain, each with a linear Cox model and boosted trees. The question is what to do with two records in one interval.

| intervals × bins | leave such pairs out | count them as half | half, allowing for tied times |
| --- | --- | --- | --- |
| 6 × 16 | 0.0191 (14) | 0.0124 (6) | 0.0068 (3) |
| 8 × 16 | 0.0119 (11) | 0.0117 (4) | 0.0041 (0) |
| 12 × 16 | 0.0116 (5) | 0.0122 (3) | 0.0051 (1) |
| 12 × 24 | 0.0083 (5) | 0.0122 (2) | 0.0031 (0) |
| 16 × 32 | 0.0049 (0) | 0.0112 (2) | 0.0026 (0) |
| 24 × 32 | 0.0041 (0) | 0.0110 (2) | 0.0022 (0) |

Each cell is the worst gap, and how many of the 34 models passed 0.005. Leaving the pairs out flatters a model, since they are the hardest to order. Counting them as half
never gets better on a study with 28 distinct times, because Harrell's index does not compare two events on the same day. So a target has a `resolution`, found in the sample,
from which the share of tied pairs follows.

The intervals hold equal shares of the sample's events. Equal shares of all times were worse (6 models past 0.005 at 8 × 16, against none). With no sample, intervals
that widen as a square left 8 models past it at 8 × 16, 5 at 12 × 24, and none at 24 × 32.

We chose 12 × 24, and 8 × 16 with noise. At σ = 24 on 100,000 records like flchain's, noise gave 0.0032 at 8 × 16, 0.0043 at 12 × 16 and 0.0070 at 16 × 32.
In the product's code the worst of the 34 gaps is 0.0032, and the median 0.0011. The room is not large: one model failed at 12 × 16.

## A number

Fourteen real columns, most of them skewed, and four made-up ones, each with ridge regression and boosted trees.

- **Quantiles were our first guess, and are useless.** The top row holds the whole tail. Every model was off by over 2%, and one by 289%, at 32 × 32.
  Spacing by the cube root of the density, the classical rule for least squared error, is what works.
- **A slope within each cell,** estimated from its neighbours, helped on smooth columns, and gave negative mean squares where neighbouring rows differ much in width. With a limiter it is no longer
  linear in the counts, so noise would bias it. We kept the plain rule. It also keeps a property that risks have: a score is that of a model which the team could have sent.
- **A 14% gap that no size of table closed** went away once the bins reached past the predictions seen in the sample, as a linear model's do on more records.

| values × bins | models past 2%, of 36 | the worst |
| --- | --- | --- |
| 24 × 16 | 10 | 22.7% |
| 32 × 24 | 8 | 12.3% |
| 48 × 32 | 4 | 6.3% |
| 64 × 32 | 4 | 5.0% |
| 64 × 64 | 1 | 2.3% |

The worst is always the made-up column with an R² of 0.97, where rounding is a real part of so small an error. We chose 64 × 64. In the product's code, 24 models on 12 real columns are within 0.84%.

**A histogram of the error itself is far better:** 32 bins of its size kept all 36 models within 1.0%. But a record's bin would then depend on its truth and its prediction together, so the proof of inference
would need the truth as an input, and the plot of observed against predicted would need a second table. We kept one mechanism, at 4,096 cells. If reports on numbers prove too heavy, this is the thing to build.

Noise is the real limit. At σ = 24 on 100,000 skewed stays, it moved MAE by 2.7% and RMSE by 13% at 16 × 16, and by 5.1% and 31% at 32 × 32. On scikit-learn's diabetes scores, which have no tail, the first pair was 0.6% and 1.0%.
So with noise the table is 24 × 16, MAE ranks by default, and `challenge check` forecasts the error as a share of the figure.

## Intervals

All use the delta method, as [the others](2027-01-04-metrics.md) do, with the noise's variance added. Coverage is in percent, from 1,000 trials each.

| | 300 records | 3,000 | 5,000, with σ = 4 |
| --- | --- | --- | --- |
| C-index, in three cohorts | 95.1 to 97.2 | 94.2 to 94.5 | 94.7 to 96.2 |
| MAE of skewed stays | 97.7 | 97.1 | 96.2 |
| RMSE of skewed stays | 93.5 | 97.8 | 96.0 |
| R² of skewed stays | 92.1 | 94.2 | 99.3 |
| RMSE of blood pressure | 97.0 | 97.4 | 95.6 |

RMSE on a long tail took three tries. Shifting the interval for skew, as Johnson does, covered 81.5% on 300 records. Counting the largest miss twice as well made it worse, at 79.1%: a test set that
did hold a rare long stay had its lower end pushed past the truth. Keeping the plain interval's end on the near side, and using both adjustments only on the far side, gave the figures above.

A mean over labels has no exact interval, since separate tables do not show how one patient's labels go together. Taking them as independent would be too narrow exactly where labels
are alike, as findings on one X-ray are. So sampling errors add up in full, and only the noise averages out. Five identical labels are covered 95.8% of the time, five independent ones
100%, and five with much noise 98.6%. Our first limits on caution, for this last case and for R² with noise, were guesses that the tests passed over, and we widened them.

## What a mean leaves out

Skipping every undefined figure would let a team drop its worst label from a mean MCC by predicting it for nobody. So a table is left out only if the records alone make its figure undefined.
