# P560: the tests of privacy understated the loss of a table and a sum together

**Status:** fixed.

**Found by:** running their convolution on Gaussian noise, whose δ is known.

## How it showed
For a table and a sum, δ came out as low as a thousandth of the stated one, where a Gaussian has a fifth.

## Cause
Adding two distributions of loss doubled each grid's step until it reached the other's, and then took them as equal. Unless they differed by a power of two, one side's losses shrank by up to half.
So the claim for summed losses had not been checked. It does hold: δ is at most 0.45 of what is stated, where the tests had said 0.44.

## Fix
Both are put on the coarser grid.

## Tests
`privacy.TestLossesOnDifferentGridsAddUp` holds the sum against the closed form.
