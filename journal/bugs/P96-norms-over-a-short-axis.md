# P96: a norm over a short axis took nearly four times its cost

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P82.

## How it showed
An attack on [P82](P82-sums-over-a-middle-axis.md) timed 1,110 reductions over random sets of axes. `ReduceL2` and `ReduceSumSquare` over an axis of one element took up to 3.9 times their cost, where the timed search allows 3.
Such a model can overrun, at hospitals that allow unproved models.

## Cause
The runtime begins a general loop anew for each result, and only the elements that it reads were charged.

## Fix
Each result of those two, and of `ReduceL1`, costs 4 ns more.

## Tests
`model.TestANormPaysForEachResult`, seen to fail without the fix. With it, the worst of 1,023 such reductions took 1.4 times its cost.

## Cost
Such models are held to a longer time slot. A norm over many elements costs about what it did.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only: the charge replaces one that was zero for these operators, and all three have it. Nothing was timed again.
