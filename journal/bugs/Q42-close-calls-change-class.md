# Q42: close calls can get another class than the library gives

**Status:** fixed

**Found by:** a reading of the promises against the other pages.

## How it showed
A logistic model had 0.1 points for a year of age and 0.3 for a ward, and a cut-off of 5.1. It was sent without `force`, and the published matrix differed from scikit-learn's by 40 of 4,000 records. That breaks promise 75.

Cut-offs of 8.7, 7.9 and 6.4 gave 21, 0 and 0, and 6.45, which no record can meet, gave 0. Five fitted models of three classes (linear, a network, two forests and AdaBoost) had exactly their library's matrix.

## Cause
On the cut-off, rounding decides the class, and the integer model rounds otherwise than the library. The checks allow 2% of the sample to change class, and the ONNX file 0.5% of its risks.

## Fix
The scored form may change the class of 0.5% of the sample, as the file may, and not of 2%. The model above is refused. What remains is [a limit](../../docs/limits.md#for-a-team): allowing no difference would refuse sound models for one close call.

## Tests
`test_points_that_meet_the_cut_off_get_the_librarys_class_or_are_not_sent`.
