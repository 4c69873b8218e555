# F467: masks that were cut from one picture with a fitted palette are read by its indices

**Status:** fixed

**Found by:** an independent attempt to break the fix of [F280](F280-a-fitted-palette-scrambles-a-mask.md).

## How it showed
A picture in black, red and green is given a fitted palette, which numbers green 1 because it is commoner. A crop that lacks red is then read with green as label 1.

## Cause
A colour that no pixel has is taken as the sign of a chosen palette, and cropping leaves such colours.

## Fix
No file can show whether its palette was chosen, so nothing tries to tell. A node refuses a palette in a new set, and the converter takes one only with `palettes=`. An enrolled set is read as its commitment says.

## Cost
Masks with a palette must go through the converter.

## Tests
`test_no_palette_is_read_until_its_meaning_is_stated`, `recordset.TestMasksWithAPaletteAreReadOnlyAsTheyWereEnrolled`.
