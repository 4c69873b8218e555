# W81: the interval of a C-index missed in bins that did not fit

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of W55.

## How it showed
An attempt to break [W55](W55-intervals-in-bins-that-do-not-fit.md) fitted bins to risks that were shifted, or spread otherwise than the records'. Of 672 intervals of a C-index, 177 missed: 0.78 (0.73 to 0.91) for 0.94, say.
With noise such a figure was ranked, though an AUROC in such bins is left out. Of 972 intervals for risks, 29 missed by up to 0.015. Most were the average precision of a model that is the wrong way round,
and the Brier score of one that keeps its risks near one half.

## Cause
The blur of a C-index took the pairs that share a bin to be as hard to order as those that share an interval. In a crowded bin they are as easy as any.
Average precision was only ever taken to be too low, and a bin's records to lie at most half way to its edge.

## Fix
A C-index allows for its bins as AUROC does, and with noise is left out on the same terms. Average precision allows for being too high if AUROC is under one half.
The Brier score allows for the whole way to the edge of a bin whose other neighbour is nearly empty.

Of the same 672, three still miss, all in a table of 2 intervals and 4 bins. Of the 972, five do, by at most 0.0006.

## Tests
`metrics.TestTheIntervalOfACIndexHoldsInBinsThatDoNotFit` and `TestIntervalsHoldForReversedAndShrunkModels` were seen to fail.

## Cost
Slightly wider intervals. With noise, a survival model whose bins hold most records in one has no rank.

## What was tried and failed
Nothing.

## Attempts to break the fix
On 42 made-up challenges, many with intervals that did not fit the events, every interval that was given held the exact C-index.
