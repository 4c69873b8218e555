# F350: one model's errors are too sure if rare records make them

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. If a model's errors are huge on records so rare that a test set may have none, its intervals of MAE, RMSE and mean error can be too narrow.

**Found by:** a search for the mistake of [F199](F199-rare-records-make-a-difference-in-errors.md) elsewhere.

## How it showed
One record in 400 is 60 higher, which the model does not know. On 300 records, 20 of 60 intervals of its MAE missed, and as many of its RMSE.

## Cause
With exact counts, an interval allows for more errors like the largest that was seen, and not for the largest that is possible.

## Why it is open
No interval can both cover here, and cover about 95% of the time on ordinary errors, as promise 60 says. A set without such a record has the counts of one from patients who have none.
So on n records and a scale of width W, every interval of a mean squared error would have to reach 2.66·W²/n higher. For an RMSE of 1 on a scale from 0 to 90, that is to 8.5 on 300 records, and to 1.8 on 10,000.
A comparison pays the like, since it has no squared error and exists to say which model is better. To pay it in every score is a change of that promise.

That was tried, by padding the errors with the largest that the scale allows. MAE and RMSE then covered in the test, and the mean error still missed 16 times in 60. This is the width of RMSE's interval on ordinary errors, which cover already:

| truths, and their scale | 300 records | padded | 10,000 records | padded |
| --- | --- | --- | --- | --- |
| stays, 0 to 45 | 1.07 | 4.57 | 0.17 | 0.29 |
| whole numbers, 100 to 200 | 0.60 | 10.5 | 0.13 | 0.69 |
| temperatures, 0 to 45 | 0.075 | 5.44 | 0.016 | 0.63 |

It was not kept. A target with a `clip` has no such records, since its intervals go by the whole range of its loss.

## Tests
`score.TestOneModelsErrorsCoverIfRareRecordsMakeThem` is marked as expected to fail.
