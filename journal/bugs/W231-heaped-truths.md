# W231: truths that are written down in round numbers put errors past their limit

**Status:** fixed in pass 2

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
