# Intervals from counts alone

> **Superseded in part.** Each submission now [brings its own bins](2027-01-04-bins.md).

**Problem.** A board that shows 0.8412 above 0.8409 invites a conclusion that the records do not support, so each
figure needs an interval. We have only the opened counts. Every client, and the checker in a browser, must get the
same numbers, and a board of 5,000 scores must be built in well under a second.

**Options.**
- *A bootstrap over the counts.* The usual choice. A thousand resamples of each score is a thousand times the work,
  and it claims certainty for a perfect score on ten records. Not built.
- *A published formula for each metric* (Wilson, DeLong, Fleiss and so on). There is none in common use for macro F1,
  MCC with many classes or average precision, and thirteen methods are thirteen things to get wrong.
- *The delta method.* Each metric gives its derivative by each count, and one routine turns that into a variance.
  For AUROC that is DeLong's variance.
- *The same on padded counts:* two made-up records that are right and two that are wrong. For accuracy that is Agresti
  and Coull's interval, and for balanced accuracy Agresti and Caffo's.

`TestCoverage` draws 1,000 test sets from each of five populations, and counts how often the interval holds the
population's figure. These are the least and the greatest coverage over all the metrics, in percent:

| population | plain, 100 records | padded, 100 | plain, 3,000 | padded, 3,000 |
| --- | --- | --- | --- | --- |
| half positive, weak model | 91.7 to 95.0 | 93.9 to 97.2 | 94.0 to 95.4 | 94.4 to 95.4 |
| a tenth positive | 64.0 to 93.4 | 94.3 to 99.1 | 93.6 to 95.2 | 94.1 to 95.9 |
| a nearly perfect model | 73.5 to 88.5 | 95.2 to 99.8 | 92.1 to 95.0 | 94.2 to 96.6 |
| 3 classes | 94.4 to 95.6 | 94.6 to 95.9 | 94.0 to 95.2 | 94.0 to 95.1 |
| 10 uneven classes | 88.6 to 94.3 | 93.7 to 94.8 | 94.3 to 95.4 | 94.6 to 95.6 |

**Choice.** The padded delta method. Small counts are not a corner case here: a subgroup has them. All the figures of
one score, with their intervals, take 25 to 28 µs on a shared 32-core machine. Each derivative is tested against a
finite difference, and each figure and curve against scikit-learn.

**What we had wrong.** We first padded only the classes that have records. With a single such class, NPV and kappa then
had an interval of width 0, which a test on random tables of up to five records found.

**Left out.** The calibration error has no interval and cannot rank a board: near 0 it is all bias, and a model that gives
everyone the same risk wins it. Sensitivity, specificity and the predictive values have intervals but cannot rank, since
a model that ignores the patient wins those too. Two intervals that overlap do not show that the models are alike: a
paired test would need to know where they disagree, which is never opened.
