# W12: `model check` hid what rounding to the scales costs

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
For a model that is not proved, with a feature of about 0.0002, it gave 0.515 as the exact AUROC, which is 0.827.

## Cause
The trial rounded the sample before it took the exact figures, and Python did the same before it asked the library. A scale followed only a feature's greatest value.

## Fix
The file is run on the sample as it is, for the exact figures, and on the rounded one, for those that would be published. A gap stops it. If many records change
their bin, that is also judged on labels that are drawn from the model's own risks, so it needs no true ones. A feature that three decimals would blur in the
sample gets a finer scale by default, and `challenge check` warns of a coarse one.

## Tests
`trial.TheCheckOfAModelThatIsNotProvedShowsWhatRoundingCosts`, which was seen to fail without the fix, and now also demands a stop, with labels and without.
`challenge.AFeatureInSmallUnitsGetsAFinerScaleOrAWarning` and `test_a_risk_is_compared_where_rounding_to_the_scales_changes_it` are new.

## Cost
The trial runs a model that is not proved once more. A finer scale is narrower: it still holds a hundred times the sample's greatest value, and a hospital
with a greater one cannot enrol it.

## What was tried and failed
Stopping alone refused ordinary forests on scikit-learn's breast cancer table, whose features go down to 0.001. Hence the finer scales.

## Attempts to break the fix
A hostile reading sent three models, each fitted and as a file, on features of about 0.001 in a challenge with no sample. **Python's `submit` still rounded a DataFrame before
it gave that to the trial,** so a forest's file was published 0.10 below its AUROC, with no word. It now leaves a file's sample unrounded.
`test_a_file_is_tried_on_the_teams_sample_before_that_is_rounded` was seen to fail without that.
