# F469: the converter refused a mask with a transparent white background

**Status:** fixed

**Found by:** an independent test of the converter.

## How it showed
A node read a mask in red on transparent white, and the converter refused it as having a fitted palette.

## Cause
A node judges a palette's colours as they show on black, and one of the converter's two checks ignored transparency.

## Fix
Both take their colours from one function, which applies it.

## Cost
None.

## Tests
`test_a_transparent_background_is_black_by_every_way` holds both readers to four palettes, and was seen to fail on that one without the fix.
