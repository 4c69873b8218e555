# P12: some admitted graphs with Clip never loaded

**Status:** fixed in pass 1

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
