# S42: a board's baseline was too low if no record had one of the labels

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of W27.

## How it showed
An attack on [W27](W27-baseline-and-entry.md) found it. With two labels, of which no patient had the second, the board gave an average precision of 0.20 for a model that ignores the patient. That model gets about 0.40.

## Cause
A score's mean passes over such a label, and the baseline counted it as 0. With noise, the baseline in turn passed over a label whose own was too uncertain.

## Fix
The baseline is the mean over the same tables as the figure, and is left out if one of them has none.

## Tests
`score.TestTheBaselineHoldsWhenALabelHasNoRecords`, seen to fail first. The case with noise was found by reading, and has no test of its own.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only: the figure and the baseline now pass over tables by one test. The baseline would panic on the name of no metric, but a board's name is checked when its challenge is admitted.
