# F773: a pipeline of fitted parts was fed in the wrong order, or refused in the right one

**Status:** fixed

**Found by:** an independent test of the fix of [F740](F740-a-skipped-step-hid-the-features-names.md).

## How it showed
A scaler fitted on an array stood before a model fitted on the columns B, A, C, for a challenge with a, b, c. `check` gave 0.601 for 0.944, as in version 2.
A step that needs no fitting, before a model fitted on a, b, c, was refused. Version 2 scored it rightly.

## Cause
Names within a model were compared only by their exact spelling. And F740's fix refused any names behind a first step that does not say what it took.

## Fix
Those names are matched as a first step's are. A model is fed by place if each part that has names has all the challenge's features, in order.

## Cost
One kind of right pipeline is refused ([F802](F800-right-input-that-the-checks-of-names-refuse.md)).

## Tests
`test_a_model_that_may_have_had_names_is_not_fed_by_place` and `test_parts_that_were_fitted_in_the_challenges_order_are_fed_by_place` were seen to fail without the fix.
