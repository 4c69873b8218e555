# F199: a difference in MAE is too sure if rare records make it

**Status:** open

**Found by:** a search for the mistake of F262 elsewhere.

If two models differ hugely on records so rare that a test set may have none, the interval of their difference in MAE is too narrow, and can favour the wrong one.

## How it showed
One record in 400 is 60 higher, which only the first model knows. On 300 records, 70 of 150 intervals missed. Masks and a loss over several classes have the same formula, and were not tried.

## Cause
A paired t-test sees only the differences in the set.

## Why it is open
The fix of [F262](F262-a-comparison-is-sure-of-the-wrong-model.md) goes by a rare class and by the bins, and these tables have neither. Padding by the whole range would add about 0.8 to each side of such an interval on 300 records from 0 to 90, however alike the models are.

## Tests
`score.TestADifferenceInErrorsCoversIfRareRecordsMakeIt`, which is expected to fail.

## On real nodes
An independent test found the same, as F283: 26 of 32 intervals covered, and five were sure of the wrong model.
