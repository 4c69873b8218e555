# W461: a library ranked a heap by the last bit of its risk, and an AUROC differed by 0.08

**Status:** fixed

**Found by:** an attempt to break the fixes of W430, W431 and W402.

## How it showed
scikit-learn's gradient boosting was fitted on a public sample of 60 records of nafld1, four of them positive, and scored through real nodes with default terms and exact counts on 8,000 others.
Its AUROC was published as 0.608, for the library's 0.526. On 30 records of flchain or nwtco, 32 bits moved the library's AUROC by over 0.002 for 8 of up to 80 samples, either way.

## Cause
The trees fit the sample perfectly, so most records get one risk but for rounding. Of the 8,000, 7,214 had 0.0004476321101951099 and 363 had 0.00044763211019510955. The library's AUROC takes that for an order, and in 32 bits it is a tie.
The published figure is exactly the library's on its own risks in 32 bits. The sample does not show the gap, since its records with such risks are all of one class.

## Fix
In part. The Python package refuses a fitted model if only the file ties over 2% of the sample's pairs of records, at any risk and not just near 0 and 1. That needs no labels, and `force=True` still sends it.
A model that is sent as a file has no 64-bit risks to be compared with. The first case, on nafld1, was not run again, since that table was not at hand.

A second check takes 1,000 records with the sample's values in other combinations. It refuses the model if 32 bits tie over 0.5% of their pairs, leaving aside risks within a millionth of 1.

## Tests
`test_boosting_that_ranks_by_its_last_bits_is_stopped_or_right`, in `python/tests/test_tables.py`, gave 0.667 for 0.715. It now passes, and has lost its mark.
`test_boosting_whose_sample_hides_its_last_bits_is_stopped_or_right` has no such ties in its sample. It gives 0.6655 for 0.6695 without the second check, and has lost its mark.
`test_a_file_of_boosting_that_ranks_by_its_last_bits_is_stopped_or_right` sends the same model as a file, with the same figure, and is marked as expected to fail.

## Cost
Ten kinds of model (forests, a tree, AdaBoost, scikit-learn's two kinds of boosting, XGBoost, LightGBM and logistic regression) were fitted on samples of 30 to 1,200 records of 18 real tables.
Each file's AUROC on other records, before bins, was held against the library's. Of 916 models that passed the older checks of the sample's figures and ties, 904 were within 0.002.
This stops none of those. It stops all nine that missed by their last bits, by up to 0.065. Several classes were not measured.

With the library's risks alone, the second check stopped none of 1,417 models of nine kinds on 17 real tables. Of 3,783 sound ones of boosting, on 30 to 150 records with a rare outcome, it stopped 2.

## What was tried and failed
With the first check alone, boosting on 110 or 150 records could still miss, by up to 0.03: one record of such a sample is under 2% of its pairs. A limit of 1% away from 0 and 1 was built and undone.
It stopped none of those, whose risks are under 1e-6, and would stop two of the 904. Near 0, `test_a_few_tied_risks_are_refused_if_both_classes_have_them` requires that 1.96% be sent.

## Attempts to break the fix
By its author first. Boosting was fitted 2,052 times on 30 to 150 records of three real tables, mostly with a rare outcome, and its risks were rounded to 32 bits, with no nodes.
That moved AUROC by over 0.002 for 343, and 332 of those tie over 2% of the sample's pairs, as do 9 of the other 1,709. The older check near 0 and 1 stops some of both, which were not counted.
Of the 11 that are left, ten are those on 110 or 150 records, and one is the marked test. Two of the ten were then sent through real nodes, and were published 0.024 and 0.030 off.

A second reading ran the checks from before and after this fix and W462's on 429 pairs of a model and a sample, with real nodes, and found no crash.
They had two, three and five classes, several labels, mixed targets, regressors and survival models, constant risks, gaps, pandas categoricals, XGBoost and LightGBM.
The samples were the public one, none, or from 0 to 1,000 records, among them 1 and 2. CatBoost and PyTorch were not installed, and were not tried.
This check newly stopped a logistic regression so penalised that its risks differ only past 32 bits, rightly. It also stopped a sound LightGBM on one of eight samples of 30 records: see [W462](W462-splits-finer-than-the-scale.md).
The test that lost its mark kept its data, its model and its assertion, and passes by this refusal. With `force=True` its model is sent with a warning, and gives 0.667 as before.

The second check was tried by its author, on that boosting. Five more models passed the first check and missed by their last bits, by up to 0.042. It stops all five. Its limit was chosen with two of them in view.

**An independent attempt** checked ten kinds of fitted model on 12 samples, of 60 to 1,000 records, with real nodes. The second check refused 2 of the 120, both needlessly.
Each was a soft vote of a forest and extra trees, with 30 trees each, whose equal sums of votes differ in their last bit. They tie about 1% of the pairs, and without the check were published within 0.0003 of the library's AUROC.
The other ten such votes passed. The check was kept, since it stops misses of up to 0.042, and its refusal names `force=True`.

## How it was closed
What was left after the above: Boosting that was fitted on few records can rank heaps of records by the last bit of a 64-bit risk. Since pass 4 Python refuses such a fitted model, by limits that are measured, but a file has no such check.
It was closed by [scoring the step model that the team submits](../2027-01-08-the-team-submits-the-step-model.md).

That left a fitted model with only a warning. Python refuses it again, now against the form that is scored. See [the one check](../2027-01-09-one-check-of-a-conversion.md).
`test_boosting_that_ranks_by_its_last_bits_is_sent_only_by_force_and_scored_as_exported` wants that refusal. A file has no 64-bit risks to be compared with, and digits that a scale drops are no part of any record that is scored.

**Upgrade:** Python raises `ConversionError`, where it used to warn, if rounding changes the order of a model's predictions.
