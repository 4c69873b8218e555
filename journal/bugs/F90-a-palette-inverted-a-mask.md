# F90: a black-and-white palette inverted a mask

**Status:** fixed

**Found by:** an independent attempt to break the fixes of conversions and masks.

## How it showed
A perfect model got a Dice of 0, where version 2 refused the file.

## Cause
U4's fix took any bright palette's indices, and an adaptive palette puts white at 0.

## Fix
Both readers refuse white at index 0, or black at another and not at 0.

## Cost
Such a file must be saved without a palette.

## Tests
`test_a_palette_that_would_invert_a_mask_is_refused` was seen to fail without the fix.
