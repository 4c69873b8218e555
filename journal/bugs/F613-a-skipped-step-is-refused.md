# F613: a pipeline with a skipped step was refused

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
A pipeline with a step that is `"passthrough"` or `None`, as a search leaves one, was refused with the text of an `AttributeError`.

## Cause
skl2onnx fails on such a step.

## Fix
They are taken out of a copy, at any depth, before anything is converted. The check still compares with the team's own object.

## Cost
One more copy of the model.

## Tests
`test_a_skipped_step_changes_nothing` was seen to fail without the fix, in all 32 cases.
