# U6: a header's last digit decided a surface Dice

**Status:** fixed

**Found by:** an independent test of the converter.

## How it showed
Oblique series of 3 mm slices got spacings a few millionths over or under 3. With a tolerance of 3, one patient scored 0.38 or 1.00.

## Cause
The gap was rounded to six decimals, which is finer than the positions from which it came. NIfTI's 32-bit spacings had the same fault.

## Fix
A spacing becomes the plainest number within its error: `SpacingBetweenSlices` if that agrees, or one of three digits, or a fraction such as 2/3. A gap's error is the positions' last digit over the number of steps. Any other's is a ten-thousandth.

## Cost
A spacing can move by that error. One that a hospital writes in the table itself is taken as written.

## Tests
`test_rounded_positions_move_no_spacing` was seen to fail without the fix.
