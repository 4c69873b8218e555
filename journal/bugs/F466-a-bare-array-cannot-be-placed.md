# F466: a mask that is a bare array is taken to lie as its input does

**Status:** open

**Found by:** an independent test of the converter. It is what [U1](U1-masks-left-unturned.md) left.

## How it showed
An array with its slices first, beside a NIfTI cube that has them last, is enrolled as it is, so a right model gets a poor Dice.

## Cause
An array has no geometry.

## Fix
None is known. A node refuses a wrong order of sides that differ in length, but a flip, or a turn of equal sides, gives an array that would be right for another lesion.
To refuse every array would break the documented way for a hospital to state an alignment that its files do not, and every mask that was drawn in Python.

## Cost
None.

## Tests
`test_a_bare_array_in_another_librarys_order_is_turned_or_refused` is marked as expected to fail.
