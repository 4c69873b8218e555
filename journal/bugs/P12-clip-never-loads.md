# P12: some admitted graphs with Clip never loaded

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
It is one of X2. A model that the runtime cannot load fails every record, and takes quota for a useless score.

## Cause
Before opset 11, the runtime refuses a Clip whose `min` is above its `max`, and admission did not. The optimiser can also make such a node from a Relu and a Clip with a negative `max`.

## Fix
Admission refuses bounds that are out of order, and the optimiser is off.

## Tests
`sandbox.TestNoRecordAffectsAnotherInRandomGraphs` wants every admitted graph to load, and was seen to fail on such nodes without the fix. `model.TestRefuses` has the case "bounds out of order".

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
Of the 2,268 graphs in the first run against [P11](P11-costs-without-the-optimiser.md), about 45 were a Clip, alone or after a Relu, at opsets from 9 to 21. Their bounds were inputs or attributes, and were missing, reversed, infinite or NaN.
Other operators had such values for `alpha` and `epsilon`. Every graph that was admitted loaded, and none that was run failed.
