# F466: a mask that is a bare array is taken to lie as its input does

**Status:** fixed

**Found by:** an independent test of the converter. It is what [U1](U1-masks-left-unturned.md) left.

## How it showed
An array with its slices first, beside a NIfTI cube that has them last, is enrolled as it is, so a right model gets a poor Dice.

## Cause
An array has no geometry.

## Fix
An array beside an input that is a file is refused, until the operator says with `aligned=` that it has that file's indices.

## Cost
One more word for a hospital that draws its masks in Python.

## Tests
`test_a_bare_array_lies_on_a_file_only_if_that_is_stated`.
