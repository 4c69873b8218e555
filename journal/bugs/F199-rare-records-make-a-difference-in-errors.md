# F199: a difference is too sure if rare records make it

**Status:** fixed

**Found by:** a search for the mistake of F262 elsewhere, and on real nodes by an independent test, as F283.

**Upgrade:** In version 3, a comparison's intervals of losses, errors, masks and AUROC are wider on few records. An older comparison has an erratum where its interval would now reach half as far again.

## How it showed
One record in 400 is 60 higher, which only the first model knows. On 300 records, 70 of 150 intervals of the difference in MAE missed. On real nodes 26 of 32 covered, and five were sure of the wrong model.
With two models that differ on one record in 300, 31 of 150 intervals missed for the Brier score of a common outcome, 37 for AUROC, 57 for each figure of a mask, and 64 for a log loss.

## Cause
A paired t-test and DeLong's see only the differences in the set. [F262](F262-a-comparison-is-sure-of-the-wrong-model.md) allowed for unseen ones only where a class was rare.

## Fix
Every variance allows for two more records with the greatest possible difference, as those of accuracy and cost already did. That replaces the rules for a rare class and for AUROC on a handful of records.
With noise, the allowance for squares that noise hid counts towards those two. Adding both covered 98.7% of the time in a study, which its test holds to be too wide.

## Cost
On n records, an interval reaches at least 2.77/n of the figure's range to each side: 0.8 on 300 records from 0 to 90, and 0.028 of AUROC with 100 positive records.
Little less would do. Records with a share of 2.66/n are missing from 7% of all sets, which then look the same as if there were none, so an interval that covers 93% of the time must reach that far.
A log loss over several classes has the range of its `clip`, which with exact counts is 34.5 by default, though its bins may allow less.

## Tests
`score.TestADifferenceInErrorsCoversIfRareRecordsMakeIt`, `score.TestEveryDifferenceCoversIfTheModelsSeldomDiffer` and `score.TestAnOlderComparisonSaysIfItsIntervalIsTooNarrow`.
The Python tests and the outside check work out the new intervals from the records, with the same tolerances.
