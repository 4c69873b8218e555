# W96: a QuantileTransformer hung the conversion, and other refusals gave no workable advice

**Status:** fixed in pass 1

**Found by:** a trial as a new user.

## How it showed
`submit` had not returned after four minutes on a pipeline with a default QuantileTransformer. A pipeline inside CalibratedClassifierCV was told to use the ColumnTransformer that it had.
Trees on an ordinal code of a number were told to take out large terms. A number with the dtype `category` got a library's stack trace. Isotonic calibration and tuned thresholds
were refused without the step being named.

## Cause
The converter of quantiles spends that time on a graph that admission could not accept. The other errors came from places that do not know the team's steps.

## Fix
Python names each of those steps, and says what to use instead.

## Tests
`test_a_refusal_says_which_step_to_change` and `test_a_number_that_was_given_the_dtype_category_is_named`. Each case was seen to fail without the fix, with few quantiles.

## Cost
One more copy of a model is made. Trees on an ordinal code of a number are refused even if none splits on it, and a tuned threshold even if it is one half.

## What was tried and failed
Nothing.

## Attempts to break the fix
Running its neighbours found three more refusals whose advice did not help ([W108](W108-votes-and-calibrations.md)). Calibration by temperature, and of a pipeline that ends in a LinearSVC, still get only general advice.
