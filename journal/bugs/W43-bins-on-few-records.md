# W43: on a few hundred test records, bins can move an AUROC by more than 0.002

**Status:** open. If all the hospitals together have only a few hundred records, a published AUROC can differ from the library's own by about 0.003 with no refusal; that is within the score's `bins_could_hide`.

## How it showed
In the survey for W2, 3 of 37 models on scikit-learn's diabetes table, with 221 test records, were off by 0.0021 to 0.0027. None was on the six other tables.

## Cause
Records in one bin count as tied. What that costs depends on which few records happen to share a bin, and those are the hospitals', so no trial on a sample can tell.

## Fix
None. The figure's own 95% interval is about twenty times as wide as the gap.

## Tests
`test_auroc_is_within_its_limit_on_a_few_hundred_records`, which is marked as expected to fail.

## Cost
None.

## What was tried and failed
Better fitted bins (W42) moved the gaps about, and did not shrink them. Leaving the figure out whenever bins could hide 0.002 would leave out nearly every AUROC.
The table also gives the standard deviation of the gap, if the order within each bin is random. In a simulation with 48 equal bins, leaving AUROC out once three of those pass 0.002 caught every miss
on 221 records, but left out 99.85% of the figures, of which 2% missed. On 400 records it left out 2%, and caught none of the 0.15% that missed. On 800 none missed. So it is no better than refusing every small challenge.

Finer tables were simulated, 4,000 times each, for a model with an AUROC of 0.84. These are the shares that missed:

| records | today's bins | 64 equal | 128 | 256 | 1,024 |
| --- | --- | --- | --- | --- | --- |
| 50 | 47% | 36% | 18% | 5.5% | 0.2% |
| 100 | 25% | 13% | 1.9% | 0.1% | none |
| 221 | 3.7% | 0.2% | none | none | none |
| 400 | 0.3% | none | none | none | none |

So each size of table has a size of panel on which it misses. A report's size follows its bins and not its records, and is fixed before any hospital enrols, so every challenge would pay for the finer table.
Equal bins for small panels alone would help on 221 records. But a model's bins would then change as hospitals enrol, and sending it again would no longer be the same submission.

No figure that follows from the table can keep the limit. With 20 records of each class, two bins that each hold one of either give the same table in both orders, and the two AUROCs are 0.005 apart.
Giving fewer digits does not bring a figure nearer. Only leaving it out would do, which takes every rank from a small challenge.
