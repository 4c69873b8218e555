# F740: a skipped step hid the features' names, and the model was fed by place

**Status:** fixed

**Found by:** an independent test of the fix of [F613](F613-a-skipped-step-is-refused.md).

## How it showed
A pipeline was fitted on the columns b, a, c of a challenge with a, b, c. It began with a pipeline of skipped steps only, or with a union whose first branch had a skipped step.
Its AUROC was published as 0.585 for 0.952. Version 2 refused it.

## Cause
A skipped step keeps no names, and the search for them stopped at an empty pipeline and knew no unions. With no names the model was taken for one fitted on an array. The check gave the library the same array, so both agreed.

## Fix
A pipeline of skipped steps is itself skipped, and a union's branches are searched.
If no names are found, every object in the model is looked at. Names there are harmless only if each first step says that it took an array, and they do not put the challenge's features in another order. Otherwise the model is refused, unless they are all the features in order ([F773](F773-pipelines-of-fitted-parts.md)).

## Cost
One more copy of a model with no names. A union of skipped steps only is refused, since it keeps no trace of what it was given.

## Tests
`test_a_skipped_step_hides_no_names` and `test_a_model_that_may_have_had_names_is_not_fed_by_place` were seen to fail without the fix.
