# F311: risks that were not the model's outputs gave it useless bins

**Status:** fixed

**Found by:** an independent test of models and records.

## How it showed
With one risk for each record of a model with two outputs, the Go package published a C-index of 0.502 for 0.711.

## Cause
`Entry.Risks` was dealt among the outputs whatever its length, and neither it nor `--risks` was held against the model.

## Fix
A wrong length and NaN are refused. Wherever the model is run on a sample, it is stopped if over a quarter of that lies beyond all the given risks. A team's own `--bins` are judged as [F462](F462-another-models-bins.md) says.

## Cost
A Go program cannot run an unproved model, so there only the length and the values are checked.

## Tests
`tallyboard.TestRisksThatCannotBeTheModelsAreRefused`. It has not been run without the fix.
`trial.TestGivenRisksAreStoppedUnlessTheyAreLikeTheModels` was seen to fail without the trial's call of `CheckSpread`.
