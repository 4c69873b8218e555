# F97: an organiser's threshold cut an SVM's made-up risks

**Status:** fixed

**Found by:** an independent attempt to break the fixes of conversions and masks.

## How it showed
Its accuracy was 0.205 unproved and 0.450 proved, for the library's 0.811.

## Cause
A margin's risk means only an order, and A6's fix gave it another without proofs.

## Fix
Python refuses it, with the advice to calibrate it.

## Cost
Its AUROC alone was right.

**Upgrade:** where a challenge sets a `threshold`, calibrate a classifier that has no probabilities.

## Tests
`test_margins_are_not_cut_at_an_organisers_threshold` was seen to fail without the fix.
