# P82: a sum or a mean over a middle axis took up to 28 times its cost

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P11.

## How it showed
An attack on [P11](P11-costs-without-the-optimiser.md) timed single operators on tensors of up to five axes. `ReduceSum` and `ReduceMean` over the middle axis of a record of 256 × 1 × 2 took over 20 times their cost.
Such a model overruns, and can use the claims as a signal, at hospitals that allow unproved models.

## Cause
If a kept axis follows a reduced one, the runtime adds up each block with a product of matrices, which takes 135 to 200 ns however small the block is. The random graphs of P11 had few blocks.

## Fix
Each such block costs 160 ns.

## Tests
`model.TestASumOverAMiddleAxisPaysForEachBlock`, seen to fail without the fix. With it, the worst of 790 such sums and means took 1.2 times its cost.

## Cost
Such models are held to a longer time slot. A sum over the last axes, as in a global pool, costs what it did.

## What was tried and failed
Nothing.

## Attempts to break the fix
1,110 reductions of seven kinds were timed, over random sets of up to four axes, many of one element. No sum or mean took over 1.6 times its cost. Two norms took nearly four times: [P96](P96-norms-over-a-short-axis.md).
