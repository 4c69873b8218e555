# F561: the converter inverted masks that were drawn in black on a clear canvas

**Status:** fixed

**Found by:** an independent attempt to break the fixes of F469 and F515.

## How it showed
A perfect model got a Dice of 0.673, where regions covered over half of a picture.

## Cause
Such a palette's entries differ only in opacity, which the converter dropped. Pillow gives index 0 to the commoner one.

## Fix
Palettes must agree in opacity too, as at a node. A black picture whose index 0 is the more opaque is refused.

## Cost
None. A picture that is all ink still reads as an empty mask, since it is the same file.

## Tests
`test_black_ink_on_a_clear_canvas_is_not_inverted` was seen to fail without the fix.
