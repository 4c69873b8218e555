# F690: a sample that a model knew by heart excused its tied risks

**Status:** fixed

**Found by:** the measurements for [F610](F610-right-models-refused-on-shuffled-records.md).

## How it showed
With `inference = "off"`, `SGDClassifier("log_loss")` was fitted on a public sample of 60 digits. Its AUROC was published as 0.763 for 0.877, with no warning.

## Cause
Labels excuse ties among sure risks unless the model is sure of most records. That count left out risks of exactly 0 or 1, which this model gave to most.

## Fix
Labels excuse nothing unless the model is sure of at most half of some labelled sample, with those risks counted.

## Cost
In F610's simulation, on the training records, this stops 18 of the 19 models that passed and lost over 0.005. It also stops 3 of the 524 that lost at most 0.002, which need `force=True` or proved inference.
The one that is left loses 0.008. Where there is no sample at all, made-up records are judged as before.

## Tests
`test_sure_risks_are_refused_only_if_their_order_counts` was seen to fail without the fix, in two cases.
