# W231: truths that are written down in round numbers put errors past their limit

**Status:** fixed in pass 2

**Found by:** the work on the fix of W173.

## How it showed
In the measurements for [W173](W173-an-error-on-few-records.md), the truths were multiples of 2, 5, 10 or 20. On 50,000 records, 53 of 733 MAEs and RMSEs were from 2% to 3.5% off, for ordinary models too.

## Cause
The grid's values fell beside the heaps. Every record of a heap was then rounded the same way, and the estimate of rounding takes truths to be spread through their rows.

## Fix
If over two thirds of a row's records in the sample have one value, and at least four do, the grid's value moves there. None of 750 figures was then off by over 0.8%.

## Tests
`metrics.TestHeapedTruthsTakeNoErrorPastItsLimit` was seen to fail without the fix.

## Cost
The same challenge's file can give another grid than before. A challenge with no sample, or with a grid of the organiser's own, gains nothing, and the limit is not promised there.

## What was tried and failed
Leaving out the errors where the table shows heaps caught the misses, but took about a quarter of all figures from ordinary models on 5,000 records.

## Attempts to break the fix
By running: 2,400 settings of 10,000 records had normal, even, skewed, negative, capped and large truths, with none, some or all of them heaped on steps of 1 to 50. No grid was invalid.
Ranked errors that were over 2% off fell from 59 to 12. All 12 are RMSEs, and 11 of them were off before too; they are noted in [W173](W173-an-error-on-few-records.md). About 30 of 2,300 errors that were right are now left out, and about as many others are given.
By reading: the grid is made once, by the organiser's program, from the sample that is published with the challenge. No hospital's record can move it, and the ledger's rules only check that it rises.
Heaped times had the same kind of fault: [W251](W251-times-of-visits.md).
With noise, 558 of 1,200 clipped errors are given, where 564 were.
