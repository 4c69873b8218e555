# W65: risks under 1e-7 were all counted as 0, and an AUROC was off by 0.006

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of W2.

## How it showed
With a 2% outcome and 6,600 test records, LightGBM with 300 trees had an AUROC of 0.934 for its own 0.940, with no warning.

## Cause
The runtime takes a small risk as 1 less a large one, in 32 bits. Over half of this model's risks came out as 0. The check of a conversion allows a gap of 2e-6, and
its figures were on the records that the model knew by heart, where both are perfect.

## Fix
Python refuses a model if the file ties over 5% of the pairs of records that the library ranks, near 0 or 1. It does not if the sample has true labels that the model
does not fit perfectly, since its figures then show what is lost. `force=True` sends it.

## Tests
`test_risks_that_the_runtime_would_tie_at_zero_are_refused`, which was seen to fail without the fix.

## Cost
Some overconfident models are refused whose figures would have been within the limits, such as `SGDClassifier("log_loss")` on the breast cancer table.

## What was tried and failed
Nothing. A softmax over two sums would keep the digits near 0. It was not tried, since it changes the file and the circuit of nearly every boosted model.

## Attempts to break the fix
It broke on real nodes, for a model that was fitted on most of its sample. [W90](W90-tied-risks-behind-labels.md) takes away the exception for labels, and lowers the limit.
