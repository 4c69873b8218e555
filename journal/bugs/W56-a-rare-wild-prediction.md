# W56: a rare wild prediction of a number does not show in its error

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of W30.

## How it showed
One prediction in 5,000 was twenty times too large. RMSE was 10.1 (10.0 to 10.2) for a true 37.7, and MAE 8.04 for 8.51.

## Cause
An outer bin has no far edge, and its records count at the value that stands for it. The table is the same whether they lie just past its edge or anywhere beyond.

## Fix
For exact counts and 32 bins or more, as by default, `binning.Choose` keeps three spare bins at either end. A record in the outermost leaves every error out, with the reason, and
the score has no rank. The other two have both edges, so their worst case widens the interval, or leaves the figure out if it is over 4%. A mean over several targets is left out with any of its parts.
A model whose error would be left out on the sample itself is stopped.

Any other table gives no MAE, RMSE, R² or mean error once a record may lie in an outer bin, and with noise one always may. What such a table does show is the model with its
predictions clipped to its outer bins' values. Those figures have names of their own, such as `clipped_rmse`, in the terminal, JSON, CSV, Python, Go and the pages. A challenge with noise
or under 32 bins marks its numbers as `clipped`, has only those figures, and ranks by them.

## Tests
`metrics.TestWildPredictionsSpoilNoErrorWithExactCounts` was seen to fail without the spare bins. `binning.TestSpareBinsAreValidAndHoldNoneOfTheSample` tries extreme ranges.
`metrics.TestARareWildPredictionShowsInRMSE` lost its mark, and now also tries noise, a target that lacks its mark, and a team's own bins. It was seen to fail without the rule on outer bins.
`challenge.TestErrorsThatCannotShowAWildPredictionAreNamedClipped` is new.

Tests that changed:
- `metrics.TestCoverageOfTimesAndNumbers`, `TestIntervalsHoldTheExactFigures`, `TestNoiseLiftsNoConstantTimeOrNumberClearOfChance`, `e2e.TestEveryKindOfTargetIsShown` and
  `TestEveryKindOfTargetIsScoredWithProofsAndNoise` read the figures of their small tables under the new names, with the same limits.
- `metrics.TestIntervalsHoldOnOddNumbers` and the test above hold a clipped figure against the errors of the clipped model, worked out record by record.
- `metrics.TestEachKindOfTargetAgreesWithItsReferenceLibrary` chooses its bins with spares, as a team does.

## Cost
Six bins of 64. On the 24 real models of `make test-outcomes`, MAE and RMSE are all still given, and within 0.9%. The bound on what misreported records could move is wider, since the bins reach further.
One record that a hospital misreports into an outermost bin, and that no proof samples, takes a score's errors and its rank away.
A target has one more field. Scripts that read `mae` from a challenge with noise must read `clipped_mae`. A team's own bins must leave the outermost empty, or its score has no rank.

## What was tried and failed
With two spare bins at either end, a linear model of kappa in the flchain table lost its RMSE to one ordinary record, so the inner one was split.
A limit of 4% of the error alone left out that of a near-perfect model, so it is now at least 2% of the baseline.
With noise no bin can help: one record can move RMSE without bound, and the noise is there to hide one record.
Leaving the errors out there would leave such a challenge nothing to rank by. A bound from the model's own weights was not built: no unproved model has one.

## Attempts to break the fix
The changed tests were read against their earlier text, and keep their limits. The names were followed by reading through the terminal, the pages, Python, ranks and means, and *several-targets* was run with noise and a final.
`make test-outcomes` passes. A team that supplies an inner bin which reaches to millions, and states a low value for it, got an RMSE of 10.1 for a true 36.2. That is the error of a model that it could have submitted,
as for any bins of its own; the figure is marked as blurred, and its interval and its bound reach past 800,000. It is now left out: [W130](W130-a-huge-bin.md).
