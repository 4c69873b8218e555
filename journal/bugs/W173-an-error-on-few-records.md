# W173: on few records, chance can take an MAE or an RMSE past its limit

**Status:** open. On up to about 1,500 records, chance puts about one in a hundred of the MAEs and RMSEs of good models from 2% to 3% off. On 10,000 records, about one RMSE in 200 is from 2% to 4% off too.

## How it showed
Of 590 errors of models on real columns, three RMSEs were from 2.1% to 2.3% off, on 600 to 1,500 records. Of 2,088 made-up ones near the point of being left out, 52 were over 2% off, and none over 2.8%.

## Cause
The records' roundings do not cancel on so few, and [the estimate](W105-errors-of-very-good-models.md) allows for under two standard deviations of that.

## Fix
None.

## Tests
`metrics.TestChanceTakesNoErrorOfAFewHundredRecordsPastItsLimit` is expected to fail.

## Cost
None.

## What was tried and failed
Three stricter rules were built and measured. The strictest adds three standard deviations to the estimate. It left out two thirds of those made-up figures, and 416 of the 420 of a model with an R² of 0.86 on up to 1,000 records.
Four of the 683 that it still gave missed the limit.

Many misses had another cause, which is [W231](W231-heaped-truths.md). With that fixed, more standard deviations of chance were built and measured, on made-up models of eight kinds and 100 to 5,000 records:

| deviations | given | of those wrong | the worst | share that is kept at an R² under 0.7, on 100, 200 and 500 records | given in the open test, which asks for 200 |
| --- | --- | --- | --- | --- | --- |
| 1.75, as now | 22,260 | 79 | 3.2% | all | 420 |
| 2.25 | 19,966 | 18 | 2.7% | 84%, 92%, 95% | 227, with one wrong |
| 2.5 | 18,908 | 11 | 2.6% | 73%, 88%, 94% | 188 |
| 3.25 | 16,084 | 0 | 2.0% | 38%, 69%, 88% | 75 |

On 50 records, 82 of 2,137 are wrong today, by up to 3.8%. On 100, at an R² of 0.73 to 0.86, 73 of 1,949 are. Allowing in full for under 100 records took every error
from the five numbers on which `TestEachKindOfTargetAgreesWithItsReferenceLibrary` compares with scikit-learn.

Past 1.88 deviations, a ridge regression on 5,874 real records with a long tail loses its RMSE, which `make test-outcomes` asks for. Its deviation is 1% of it.
To give 200 in the open test, a rule must give some on 500 records, where such an RMSE is 0.6% high on average and varies by 0.53%. So about one in 250 is wrong, and the table does not show which.
So leaving figures out does end the misses, but only if those three tests ask for fewer figures, and most scores and subgroups of 100 records go without. It was not kept.

## Attempts to break the fix
There is none to break. The search above found W231, and otherwise no error that was over 3.8% off.
A later one, on 10,000 records, found 12 of about 2,200 ranked errors over 2% off, and one by 5.3%. All were RMSEs, and most had a long tail and a sample of 100 or 300.
The worst of those had another cause, which is [W270](W270-a-spare-bin-overstated-an-rmse.md). With that fixed, 11 of 2,080 RMSEs on up to 10,000 records were over 2% off, and the worst by 3.9%.
Most had a sample of 100 or 300, and came of the rows and the bins together.
