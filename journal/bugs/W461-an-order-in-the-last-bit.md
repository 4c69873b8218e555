# W461: a library ranked a heap by the last bit of its risk, and an AUROC differed by 0.08

**Status:** open. Boosting that was fitted on a few dozen records can rank large heaps of records by the last bit of a 64-bit risk. Hospitals count those as tied, with no refusal.

## How it showed
scikit-learn's gradient boosting was fitted on a public sample of 60 records of nafld1, four of them positive, and scored through real nodes with default terms and exact counts on 8,000 others.
Its AUROC was published as 0.608, for the library's 0.526. On 30 records of flchain or nwtco, 32 bits moved the library's AUROC by over 0.002 for 8 of up to 80 samples, either way.

## Cause
The trees fit the sample perfectly, so most records get one risk but for rounding. Of the 8,000, 7,214 had 0.0004476321101951099 and 363 had 0.00044763211019510955. The library's AUROC takes that for an order, and in 32 bits it is a tie.
The published figure is exactly the library's on its own risks in 32 bits. The sample does not show the gap, since its records with such risks are all of one class.

## Fix
None.

## Tests
`test_boosting_that_ranks_by_its_last_bits_is_stopped_or_right`, in `python/tests/test_tables.py`, is marked as expected to fail. It gives 0.667 for 0.715.

## Cost
None.

## What was tried and failed
Nothing was built, since it was found at the very end of pass 4. The Python package counts pairs that only the file ties, but only near 0 and 1. Counting them at every risk might stop such a model.
How many ordinary forests that would stop, whose votes also differ in their last bits, was not measured.

## Attempts to break the fix
There is no fix.
