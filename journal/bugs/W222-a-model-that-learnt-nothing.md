# W222: a trained model that gives all records nearly the same scores can be refused a proof

**Status:** open. A trained model that has learnt so little that it gives all records nearly the same scores can be refused by a challenge that requires proofs.

## How it showed
While [W181](W181-weights-that-noise-has-swamped.md) was being fixed, jobs without noise were run in the clear on the digits. On tight scales, softmax was refused after one round with the least `learning_rate` and `clip`.
So were networks of one or two units after one round, or with a `learning_rate` of 20 and a `clip` of 64. Their drifts were 0.07 to 4.6 times their spreads. None of those jobs was refused on the default scale, nor with 16 units, nor on breast cancer.
It is the same without the fix of [W191](W191-a-steep-curve-magnifies-rounding.md). The hospitals' budgets are spent by then.

Random weights show it for networks with a standard deviation of 0.01. With larger ones, some networks were refused whose scaling was far from the features' own, such as a centre of 2,010 on a scale from 0 to 30,
though their jobs pass `train check`. Their inputs hardly vary, but why each was refused was not looked into. One with centres of 7,000, scales of 0.1 and the largest weights was refused on the default scale too.

## Cause
Drift is limited as a share of how far the scores vary. The integer model's tables and steps have errors of a fixed size, and these scores hardly vary.

## Fix
None.

## Tests
`export.TestAModelThatHasLearntNothingCanBeProved`, which is marked as expected to fail.

## Cost
None.

## What was tried and failed
Dividing the logits does not help, since the spread shrinks with them. Multiplying them was not tried, since the file would then claim more than was learnt. Nor was waiving the limit for small drifts:
a two-faced file can scale its scores down.
