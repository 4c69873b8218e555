# W108: a vote that had dropped a model was refused, and three refusals gave no workable advice

**Status:** fixed in pass 1

**Found by:** an attempt to break the fixes of W95 and W96.

## How it showed
In an attempt to break [W95](W95-ordinary-pipelines-refused.md) and [W96](W96-advice-that-misled.md), a weighted soft vote with one model set to `"drop"` was told to try plainer settings. So were calibrated LightGBM,
and a pipeline inside CalibratedClassifierCV. Trees behind a OneHotEncoder that pools infrequent numbers were told to use a OneHotEncoder.

## Cause
The converter gave the dropped model's weight to the next one. It calibrates the risks of those two kinds, where scikit-learn calibrates their margins.

## Fix
The weight is dropped with its model. The other three are still refused, and are told what to change.

## Tests
One more case of `test_an_ordinary_pipeline_is_not_refused`, and three of `test_a_refusal_says_which_step_to_change`. Each was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
On real nodes, votes that had dropped their first or their last model, with weights and without, were admitted with a proof and scored as they predict. The team's own model was unchanged. The new advice was only read.
