# F91: an input's files were stacked though one was mirrored

**Status:** fixed

**Found by:** an independent attempt to break the fixes of conversions and masks.

## How it showed
A perfect model got an AUROC of 0.

## Cause
Only masks were turned.

## Fix
A file with the first's voxels in another order is turned as the first.

## Cost
None.

## Tests
`test_each_mask_lies_on_each_input_or_is_refused` was seen to fail without the fix.
