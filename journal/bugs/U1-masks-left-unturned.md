# U1: a mask was neither turned nor refused

**Status:** fixed

**Found by:** an independent test of the converter.

## How it showed
A perfect model was published with a Dice of 0, where the input was `t1.nii|t2.nii` and the mask was saved in another orientation. A 2-D NIfTI mask was transposed on a DICOM or PNG image, and a 3-D one on multi-frame DICOM.

## Cause
`Scan.aligned_with` returned the mask as it was whenever either had no affine. Stacks, single DICOM files and 2-D NIfTI files dropped theirs.

## Fix
Planes and stacks keep their geometry. One function in `_scans.py` places every mask, by trying each order and direction of its sides against the input's corners. Without two geometries, only files of one convention go together, and all else is refused.
A mask that is a bare array still goes by its input's indices: it has no header to be placed by, and it is how a hospital states an alignment that its files do not.

## Cost
Some pairs that happened to be right are now refused.

**Upgrade:** convert masks again with `tallyboard.patients` if their input was several files, one DICOM file, a picture or 2-D NIfTI. A mask that cannot be placed is now refused.

## Tests
`test_geometry.py` tries 408 pairs of an input and a mask, and all 48 orientations. Both tests were seen to fail without the fix.
