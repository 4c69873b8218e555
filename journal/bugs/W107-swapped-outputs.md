# W107: two swapped outputs were scored as they stood

**Status:** open. A model that was fitted on several targets in another order than the challenge's is scored as its outputs stand, if no labelled sample shows the swap beyond chance.

## How it showed
In [a trial as a new user](../2027-01-05-new-user.md), a MultiOutputClassifier with two swapped labels was not stopped. Two swapped numbers were never looked for.

## Cause
The libraries keep no names for their outputs. The trial looked only at AUROC, which hardly differs if two labels rank patients alike, and only at the team's own sample.

## Fix
In part. Python now asks, of each pair of labels or numbers, whether the swap lowers the squared error by more than chance, on the team's labels or else the challenge's. A dict of models names its targets, and is exempt.
Of 1,000 simulated models with two swapped labels, it refused 876 on 2,000 records, and 577 on 200.

## Tests
`test_two_swapped_labels_that_rank_patients_alike_are_refused` and `test_two_swapped_numbers_are_refused` were seen to fail without that.
`test_swapped_labels_are_refused_though_the_sample_is_too_small_to_show_it` is marked as expected to fail.

## Cost
Of the same models in the right order, 3 were refused on 2,000 records, all with class weights, and none on 200. Those need a dict, or `force=True`.

## What was tried and failed
Requiring the sample to confirm the order was not built: the same figures show that 200 records often say nothing either way, so it would refuse many honest models.

## Attempts to break the fix
On real nodes, four models in the right order, heavily shrunk or with class weights, were each checked with five samples: the challenge's, and the team's own with no labels, one label, 150 records, or a label as floats. None was refused.
