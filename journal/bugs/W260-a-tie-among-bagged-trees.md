# W260: a tie among bagged trees went to the other class in the integer model

**Status:** fixed in pass 2

**Found by:** the work on the fix of W242.

## How it showed
A first form of the check of drawn records in [W242](W242-a-huge-score-hides-drift.md) refused two default BaggingClassifiers, on scales with no decimals. It was right to. They had been proved,
and their integer models gave another class than their files to 199 of 2,982 real records, and to 51 of 686.

## Cause
The multiplier keeps a tie of votes exact by holding the number of trees in the first forest. Bagging makes each tree a forest of its own, so that number was 1, and the mean's weights were rounded.
A scale with decimals hid that for the default of ten trees.

## Fix
If the first forest has one tree, the multiplier holds the number of forests that have one.

## Tests
`quantize.TestATieAmongBaggedTreesStaysATie`, seen to fail without the fix for 18, 20 and 28 trees.

## Cost
The published rule changes for such models, and so can their integer models' digests. The golden ledger and the vectors are the same.

## What was tried and failed
Nothing.

## Attempts to break the fix
Its author's. Bagging on eight tables and three kinds of scale now gives every real record its file's class, and each of 1,024 drawn ones.
Other ties, as in a vote among whole forests, can still be broken by rounding: see W242.

A later hostile reading found no fault in the rule. The multiplier stays exact, at no more than 10^12 times 2^16, and the sums' exponents take it out again. On tight scales, six bagged models that had given from 14 to 53
real records another class than the library's now give none. No vector covered the new clause, so one was added, and was seen to fail under the old rule.
