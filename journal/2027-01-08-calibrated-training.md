# Joint training that is calibrated

## The problem

On the SUPPORT study, a logistic regression that was trained jointly with exact sums had a calibration slope of 0.56. Central training had 0.99, at the same AUROC.
We had chosen the defaults by accuracy alone ([training](2027-01-04-training.md)), which cannot see this.

There were three causes:

1. **Clipping looked at the label.** A record's gradient is its error times its features, so a clip takes most from the records that surprise the model.
   The steps then settle where surprises are too rare.
2. **The steps did not settle** where features are strongly correlated, or the outcome is rare.
3. **Nothing held back overfitting,** so on small tables even the exact optimum is too sure.

## Options

We tried them in a floating-point copy of the method, on 26 tables: 20 from SurvSet (19 studies, SUPPORT twice), three from statsmodels, two from scikit-learn,
and a made-up one with 60 correlated features. Each slope is the mean of four splits, on the 30% held out. The last two columns are means over the tables.

| exact sums, linear | SUPPORT | correlated | tables from 0.9 to 1.1 | log loss | AUROC, or accuracy with over two classes |
| --- | --- | --- | --- | --- | --- |
| scikit-learn, central | 0.97 | 0.99 | 17 | 0.452 | 0.746 |
| version 1: rate 2, clip 2 | 0.56 | 0.53 | 3 | 0.480 | 0.743 |
| only clip 16 | 0.98 | **0.05** | 14 | 0.544 | 0.735 |
| clip 16, rate 1 | 0.97 | 0.17 | 17 | 0.483 | 0.740 |
| the same, with a rate that falls to 0 in the second half | 0.97 | 0.57 | 15 | 0.460 | 0.745 |
| clip 16, and restarts that halve the rate | 0.97 | 1.05 | 18 | 0.455 | 0.746 |
| clip 16, ridge, restarts, and a rate from the measured curvature | 0.99 | 1.01 | 19 | 0.454 | 0.747 |
| **clip 16 blind to the label, rate 1, ridge, restarts that slow as 2/(2 + k)** | 0.99 | 1.05 | **21** | 0.452 | 0.747 |

A blind clip alone, at version 1's settings, took SUPPORT to 0.95, and 14 of the 25 real tables into range. It scales a record by its longest gradient over all labels.
That weight depends on the features only, so the expected gradient is still zero at the true risks. The bound on one record is the same, and so is the privacy.
At a clip of 16 it changes little. It is for jobs with noise, which need a low clip.

| | SUPPORT | tables in range | log loss | AUROC or accuracy |
| --- | --- | --- | --- | --- |
| network, exact: version 1 | 0.42 | 1 | 0.516 | 0.740 |
| network, exact: chosen | 0.95 | 20 | 0.454 | 0.746 |
| linear, ε = 2: version 1 | 0.45 | 0 | 1.298 | 0.686 |
| the same, with only restarts | 0.57 | 2 | 0.567 | 0.712 |
| chosen, with no ridge for the noise | 1.02 | 13 | 0.511 | 0.726 |
| chosen, with twice our ridge for the noise | 1.03 | 15 | 0.513 | 0.729 |

At ε = 0.5 that last term took the log loss from 0.87 to 0.59. We took half of it, and capped it at 1/16: uncapped, it left 358 records at ε = 0.25 with 59% right.

## Wrong guesses

- A higher default clip mends SUPPORT with no change of rules, and ruins a table of correlated features. The low clip had been keeping a long step stable.
- A fixed ridge of features/records made the digits diverge. One that falls with the weights' size spares a strong signal.
- Halving the rate at each restart stops a noisy job early, since noise restarts it often: AUROC 0.713, against 0.726 for the harmonic rate.

## What is left

Five tables are out of range, and central training is out on all five. Three are too sure (0.48 to 0.76, centrally 0.44 to 0.73). Two are nearly
separable, and not sure enough: flchain 1.74, as centrally, and breast cancer 1.59, centrally 1.21. A network on breast cancer has 2.7.
The defaults were chosen on these same tables. With noise, 37,800 made-up records lost up to 1.2 points of accuracy, and 358 records at ε = 0.25 lost 11, while the digits gained up to 18.

A job states its method, so version 1's jobs go on, and replay, with their own arithmetic.

## Accuracy with the defaults

`make test-training` repeats the two tables, and the run on real nodes. Each data set is split into 63% for training, 7% that stands for
public data, and 30% for testing. The training records go to 10 hospitals, whose sizes follow Zipf's law and whose mixes of classes differ.
Figures are percentages right on the test records, as the mean of five splits, with the default settings and 40 rounds.
Networks have 16 hidden units. *Synthetic* is scikit-learn's `make_classification`, with 30 features and 4 classes.

Without noise. The last three columns are each hospital alone, with scikit-learn's logistic regression:

| data | training records | joint, linear | scikit-learn, pooled | joint, network | scikit-learn's network, pooled | worst alone | median alone | best alone |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| breast cancer | 358 | **96.8** | 96.8 | **96.1** | 97.0 | 59.9 | 91.8 | 96.1 |
| digits | 1,131 | **96.1** | 96.6 | **95.5** | 96.4 | 53.0 | 69.6 | 90.9 |
| synthetic | 37,800 | **94.7** | 94.9 | **96.3** | 98.6 | 77.1 | 91.2 | 93.9 |

Forty steps are not enough for the network on the large set, where scikit-learn takes thousands of small ones.

With noise, at δ = 10⁻⁶ and K = 5. The noise is fresh on each run, so expect the rows for small sets to move by several points:

| data and model | ε = 0.25 | 0.5 | 1 | 2 | 4 | 8 | no noise |
| --- | --- | --- | --- | --- | --- | --- | --- |
| synthetic, softmax | 92.0 | 92.7 | 93.6 | 94.1 | 94.3 | 94.3 | 94.7 |
| synthetic, network | 90.2 | 92.1 | 93.2 | 94.1 | 94.8 | 94.9 | 96.3 |
| breast cancer, logistic | 69.5 | 85.1 | 89.2 | 92.4 | 95.4 | 94.9 | 96.8 |
| digits, softmax | 21.3 | 33.0 | 54.1 | 76.0 | 85.5 | 89.9 | 96.1 |

Noise is cheap with tens of thousands of records and ruinous with a thousand.

The calibration slope is 1 for risks that are as sure as they should be. With exact sums, as the mean of three splits
(`go test ./internal/ledger/training -run Calibrated -v`):

| SurvSet's table | logistic | network | logistic, `method = "plain"` |
| --- | --- | --- | --- |
| support2 | 1.00 | 0.92 | 0.60 |
| Framingham | 1.03 | 0.99 | 0.67 |
| rott2 | 0.94 | 0.96 | 0.59 |

These tables come from the same code without encryption. Real nodes give the same weights, bit for bit.
