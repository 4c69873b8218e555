# W270: a few records in a long bin put an RMSE up to 41% too high

**Status:** fixed in pass 2

**Found by:** a hostile reading of the fix of W250.

## How it showed
It was first taken for a form of [W173](W173-an-error-on-few-records.md). On 10,000 made-up costs with a long tail, in the program's own bins, a ranked RMSE was 8% too high with a sample of 300, and 41% with one of 2,000.
On a real column, against scikit-learn, it was 2.7%.

## Cause
A few predictions lay past the sample's greatest, mostly in the first spare bin, which counts them at its lower edge. Their truths were high too, so the table showed large misses that the model never made.
The rule for the spare bins asks only how far their records could raise an error.

## Fix
For each bin, the table shows how much of the squared error would go if its predictions lay as near to its mean truth as its edges allow. If that is over 1% of the RMSE in any bin, it is added to what rounding may do,
and past 2% in all the RMSE is left out. R² follows, within its own limit. The score keeps its place by the table's figure, and nothing is subtracted.

## Tests
`metrics.TestALongTailThatTheSampleMissedTakesNoRMSEFarPastItsLimit` was seen to fail without the fix. `make test-outcomes` passes.

## Cost
In 3,456 made-up settings on a fresh seed, and 396 on real columns, 33 RMSEs are now left out for this reason. Twelve of those were wrong, and 21 were right. Eleven of the 2,080 that are still given are
over 2% off: ten by up to 2.5%, and one by 3.9%. Those stay with W173.

## What was tried and failed
Without the floor of 1%, twice as many were left out, nearly all of the others right, and `make test-outcomes` lost one that it asks for. A sum over all bins left out some 250 right figures of 1,500.

## Attempts to break the fix
A hostile reading scored 960 made-up models on 300 or 3,000 records: sound, shrunk, overfitted, constant and of two leaves. This rule left out 17 RMSEs, of which 10 were right.
Thirteen were on costs with a long tail. It took no MAE, and no RMSE of a sound model without such a tail.
It does not apply to clipped errors, or to bins without spares, and like the allowance for chance it applies only in part on under 100 records.
