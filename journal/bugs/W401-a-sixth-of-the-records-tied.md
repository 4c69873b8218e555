# W401: 32 bits tied just under 3% of the pairs, and average precision was up to 0.017 off

**Status:** fixed in pass 3

**Found by:** an independent attempt to break the fixes of W340 to W344.

## How it showed
An overconfident network was fitted on the public sample of SUPPORT. With default terms and exact counts, on 3,000 records, its AUROC was published 0.003 too low and its average precision 0.012, with no refusal.
A vote of a tree and a steep regression on the Wilms' tumour table lost 0.017 of average precision. Before [W344](W344-a-heap-in-the-next-bin.md)'s fix it had been stopped, though only by that bug's error.

## Cause
Their files tied 2.9% and 2.7% of the sample's pairs that the library ranks, and [W90](W90-tied-risks-behind-labels.md) allowed 3%. That limit was measured on LightGBM and AUROC alone, and without bins.

## Fix
The limit is 2%. Both are stopped, and told why.

## Tests
`test_a_sixth_of_the_records_may_not_be_tied_at_the_top`, in `python/tests/test_published_figures.py`, was seen to fail without the fix.

## Cost
In W90's study, 49 more of 648 LightGBM models would be refused, none with default settings.

## What was tried and failed
Nothing. The limit is measured, and is no bound: the vote lost most of its average precision in small heaps of high risks, which this check does not count.

## Attempts to break the fix
Its author's. The models of the search in W344 were run again on six of its tables. This limit stopped none that had been within its limits.

A hostile reading found no ordinary model that this limit stops, in the search that [W402](W402-the-integer-model-merged-bins.md) describes.

In pass 4, this limit stopped none of 198 submissions of [ordinary pipelines](../2027-01-05-new-user.md). It did stop a steep vote in the place of either label among four targets.
