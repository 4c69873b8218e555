# Q42: close calls can get another class than the library gives

**Status:** open. A model is sent although a few records get another class than from its library. Keep cut-offs between the values that records can have.

**Found by:** a reading of the promises against the other pages.

## How it showed
A logistic model had 0.1 points for a year of age and 0.3 for a ward, and a cut-off of 5.1. It was sent without `force`, and the published matrix differed from scikit-learn's by 40 of 4,000 records. That breaks promise 75.

Cut-offs of 8.7, 7.9 and 6.4 gave 21, 0 and 0, and 6.45, which no record can meet, gave 0. Five fitted models of three classes (linear, a network, two forests and AdaBoost) had exactly their library's matrix.

## Cause
On the cut-off, rounding decides the class, and the integer model rounds otherwise than the library. The checks allow 2% of the sample to change class, and the ONNX file 0.5% of its risks.

## Why it is open
No fix was built. Allowing no difference would refuse sound models for one close call, and a sample still could not speak for the hospitals' records.

## Tests
In `test_close_calls.py`, the test on the cut-off is marked, and the one beside it passes.
