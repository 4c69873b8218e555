# W173: on few records, chance can take an MAE or an RMSE past its limit

**Status:** fixed. Hospitals count each record's error in columns that are 4% wide, so MAE and RMSE are within 2% on any records.

**Found by:** an attempt to break the fix of W105.

## How it was closed
By [figures that are true by construction](../2027-01-08-figures-of-the-step-model.md), which changed the promise. `metrics.TestACountedErrorIsWithinTwoPercentOnAnyRecords` holds it.
Scores of version 1 keep their figures. The fixes and tests below are those of version 1, and left this: On only 100 records or so, chance puts about one in 3,000 of the MAEs and RMSEs that are given from 2% to 3% off; that is a small part of their intervals.

## How it showed
Of 590 errors of models on real columns, three RMSEs were from 2.1% to 2.3% off, on 600 to 1,500 records. Of 2,088 made-up ones near the point of being left out, 52 were over 2% off, and none over 2.8%.

## Cause
The records' roundings do not cancel on so few, and [the estimate](W105-errors-of-very-good-models.md) allows for under two standard deviations of that.

## Fix
In part, in the third pass, by a finer table and a stricter rule together, where before only the rule had been tried:

- A lone number with exact counts and no subgroups has 100 points and 100 bins by default, which is all the counts that a score may have.
- The estimate allows for 3.25 deviations of chance, on any number of records, and must be under 1.8%. Clipped errors keep the old rule.
- A target whose sample has more ties than its resolution implies is marked `heaped`. Its estimate also allows for each row's truths being rounded the same way.
- The estimate took a truth that lies half way between two rows, such as 0.7, to the wrong one of them if the resolution was a tenth. It now reads that value as a record's is read.

These are eight made-up kinds of number and 12 real columns, with samples of 100 to 2,000, and 50 to 10,000 records, on another seed than those on which the rule was chosen. Each table had 1,778 errors or so:

| points and bins | given by the old rule | of those wrong | given by the new | of those wrong |
| --- | --- | --- | --- | --- |
| 100 | 1,440 | 8 | 1,184 | 1 |
| 64 | 1,150 | 10 | 828 | 0 |
| 48 | 909 | 3 | 621 | 0 |
| 32 | 605 | 6 | 304 | 0 |

So a lone number has as many figures as it had, and a tenth of the wrong ones. The one that is left was 2.4% off, on 100 records after a sample of 100.

## Tests
`metrics.TestChanceTakesNoErrorOfAFewHundredRecordsPastItsLimit` has lost its mark. It allows no wrong error in 64 bins or in 100, and asks for its 200 figures in 100, and for 40 in 64.
The cases of `TestHeapsThatHaveNoRowTakeNoErrorPastItsLimit` and `TestTenthsHalfWayBetweenRowsTakeNoErrorPastItsLimit` were seen to fail without their fixes.
`TestChanceTakesNoErrorOfAHundredRecordsPastItsLimitOnAnySeed` is expected to fail.

Tests that changed: `TestChosenTablesLoseLittle` and `make test-outcomes` ask for their errors in the new default table, and in that of 64 for all but the RMSE of two real models, which must be within the limit all the same.
`board.TestAWildModelTakesNoRankFromAUsefulOne` takes both tables, and asks for no rank on 100 records in 64 bins.
`TestEachKindOfTargetAgreesWithItsReferenceLibrary` compares the table's own errors, which on 5 records in 32 bins are now left out, as is the MAE on 200. It then compares the published ones on each record 20 times over. `target.TestRefusedTargets` and `challenge.TestDefaultTablesAreAsFineAsAScoreHasRoomFor` have the new sizes.
The outside check takes the new default for its lone number.

## Cost
A lone number's report has up to 10,000 counts, where it had 4,096. The ledger's rules admit up to 128 bins for it. Other tables cannot grow, and lose figures. These are the shares of the errors that are given at an R² under 0.7, before and after, on a part of those seeds:

| points and bins | 100 records | 200 | 1,000 | 10,000 |
| --- | --- | --- | --- | --- |
| a lone number, from 64 to 100 | 82%, 75% | 88%, 84% | 97%, 97% | 93%, 93% |
| 64, beside other targets | 82%, 47% | 88%, 61% | 97%, 96% | 93%, 89% |
| 48, with two or three subgroups | 68%, 28% | 75%, 37% | 96%, 81% | 90%, 85% |
| 32, with four or more | 40%, 1% | 55%, 8% | 83%, 42% | 84%, 65% |

## What was tried and failed
Three stricter rules were built and measured. The strictest adds three standard deviations to the estimate. It left out two thirds of those made-up figures, and 416 of the 420 of a model with an R² of 0.86 on up to 1,000 records.
Four of the 683 that it still gave missed the limit.

Many misses had another cause, which is [W231](W231-heaped-truths.md). With that fixed, more standard deviations of chance were built and measured, on made-up models of eight kinds and 100 to 5,000 records:

| deviations | given | of those wrong | the worst | share that is kept at an R² under 0.7, on 100, 200 and 500 records | given in the open test, which asks for 200 |
| --- | --- | --- | --- | --- | --- |
| 1.75, as then | 22,260 | 79 | 3.2% | all | 420 |
| 2.25 | 19,966 | 18 | 2.7% | 84%, 92%, 95% | 227, with one wrong |
| 2.5 | 18,908 | 11 | 2.6% | 73%, 88%, 94% | 188 |
| 3.25 | 16,084 | 0 | 2.0% | 38%, 69%, 88% | 75 |

On 50 records, 82 of 2,137 were wrong then, by up to 3.8%. On 100, at an R² of 0.73 to 0.86, 73 of 1,949 are. Allowing in full for under 100 records took every error
from the five numbers on which `TestEachKindOfTargetAgreesWithItsReferenceLibrary` compares with scikit-learn.

Past 1.88 deviations, a ridge regression on 5,874 real records with a long tail loses its RMSE, which `make test-outcomes` asks for. Its deviation is 1% of it.
To give 200 in the open test, a rule must give some on 500 records, where such an RMSE is 0.6% high on average and varies by 0.53%. So about one in 250 is wrong, and the table does not show which.
So leaving figures out does end the misses, but only if those three tests ask for fewer figures, and most scores and subgroups of 100 records go without. It was not kept until the table was made finer.

A larger least sample was measured in pass 4, in the table of 100, on test sets of 100 records. Of 427 errors after a sample of 100, and 1,441 after 200 or 500, none was wrong.
But one of 798 after a sample of 1,000 was, an RMSE of a long tail, by 2.3%. So it is the few records and not the sample that let one through, and no refusal was added.

No other kind of fix is left to try. The table is as large as a score may be, and shows nothing of where a record lies in its cell. Each further deviation makes a miss rarer and leaves out more figures,
but only the worst case of every cell rules one out, and that is over 2% for ordinary models on any number of records.

## Attempts to break the fix
The search above found W231, and otherwise no error that was over 3.8% off.
A later one, on 10,000 records, found 12 of about 2,200 ranked errors over 2% off, and one by 5.3%. All were RMSEs, and most had a long tail and a sample of 100 or 300.
The worst of those had another cause, which is [W270](W270-a-spare-bin-overstated-an-rmse.md). With that fixed, 11 of 2,080 RMSEs on up to 10,000 records were over 2% off, and the worst by 3.9%.
Most had a sample of 100 or 300, and came of the rows and the bins together.

The third pass's rule was tried on fresh seeds, with eight other made-up kinds of number and the real columns, in 100, 64, 48 and 32 bins, with samples of 100 to 1,000 and up to 3,000 records. None of 7,996 errors was wrong, and the worst was 1.7% off.
But in 32 bins only a tenth of the models had an MAE on 400 records or fewer, and a third on 1,000, and nothing told the organiser. `challenge check` and `member admit` now warn of a table of under 64 bins.
On real nodes, a table of 100 by 100 was scored with proofs for a linear model, trees and a network, each within 0.4% of scikit-learn's MAE and RMSE. A receipt of six hospitals had 5.8 MB, and a member held 460 MB. Python, `verify`, the pages and the browser's verifier took it.
A third reading ran the changed tests in their first form, and found each as strict on wrong figures. It drew no new numbers.
