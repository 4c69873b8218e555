# F315: a regression that often predicts outside its range was refused

**Status:** fixed

**Found by:** an independent test of models and records.

## How it showed
`submit` refused a linear regression, over a fifth of whose predictions were below the target's `min`, as differing from its integer model.

## Cause
The integer model clips and rounds a number as hospitals do, and the trial held that against the file's unclipped numbers.

## Fix
Both sides are clipped and rounded before they are compared, and one step of the scale is no move.

## Cost
None.

## Tests
`trial.TestARegressionThatLeavesItsRangeOrHardlyVariesHasNotMoved` was seen to fail without the fix, at both ends of the range.
