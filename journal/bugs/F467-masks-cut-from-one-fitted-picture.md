# F467: masks that were cut from one picture with a fitted palette are read by its indices

**Status:** open

**Found by:** an independent attempt to break the fix of [F280](F280-a-fitted-palette-scrambles-a-mask.md).

## How it showed
A picture in black, red and green is given a fitted palette, which numbers green 1 because it is commoner. A crop that lacks red is then read with green as label 1.

## Cause
A colour that no pixel has is taken as the sign of a chosen palette, and cropping leaves such colours.

## Fix
None is known. The crop is the very file that someone who chose green for label 1 would save, and a challenge gives its labels no colours. To refuse both would refuse every mask with a palette, which the reference describes.

## Cost
None.

## Tests
`test_masks_that_were_cut_from_one_fitted_picture_keep_their_labels_or_are_refused` is marked as expected to fail.
