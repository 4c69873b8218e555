# W57: with noise, the intervals of some means and curves covered too little

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of W1.

## How it showed
Over 14 labels, the intervals of mean sensitivity, specificity, F1 and average precision covered as little as 74%. Kaplan-Meier points covered 90%.
Near the limit of noise, points of observed against predicted covered 80%, and where they were rarely given, 1 in 11.

## Cause
Noise does not average out where each table's figure is clipped to its range, or its bins are pooled. A survival curve took its intervals' noise to be
independent, but later records are at risk in all of them. A point of a number was given just when noise had drawn it towards the middle of the grid.

## Fix
A mean's interval adds those biases. A survival point takes its noise from its slope by each row. A point of a number is also judged at the model's own prediction.
Both kinds of point widen near the limit, as figures do.

## Tests
`metrics.TestAMeansIntervalAllowsForNoiseThatIsClipped` and `TestCurvesOfTimesAndNumbersAllowForNoise` were seen to fail.

## Cost
Wider intervals, and a few less points, with noise only.

## What was tried and failed
Adding up each interval's noise on the estimate itself, and not on its logarithm, still covered 91%.

## Attempts to break the fix
Means were run over 14 unlike labels, 14 near-perfect ones, 8 times and 8 numbers, with and without a known number of records, at a σ from 5 to 25,000. Every figure kept its coverage. The curves were only read.
