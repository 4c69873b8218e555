# W66: bins that were fitted on a model's own training records put its figures past their limits

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of W2.

## How it showed
With its 5,400 training records as the sample, a forest of extra trees had an average precision of 0.746 for its own 0.735. LightGBM's Brier score on a real table was
off by 0.0011. With 100 of those records as the sample, both were within the limits.

## Cause
On its own records such a model gives only risks near 0 and 1, so few bins lay between. Only a sample of under 2,000 records was enlarged with new ones.

## Fix
A larger table gains 4,096 made-up records too. The two gaps are now 0.002 and 0.0003.

## Tests
`test_bins_fit_a_forest_that_knows_a_large_sample_by_heart`, which was seen to fail without the fix.

## Cost
The trial runs a model on 4,096 more records, which was not timed. Models get other bins than before. The study of the bins' errors was not made again.

## What was tried and failed
Nothing.

## Attempts to break the fix
On real nodes, forests, extra trees, boosting and networks were sent with their own 2,000 to 6,000 training records as the sample, on five real tables. None that the runtime did not tie at 0 or 1
passed a limit: the worst gaps were 0.001 in AUROC, 0.006 in average precision and 0.0003 in the Brier score.
