# F94: a file with one target's classes in another order is sent

**Status:** open

**Found by:** an independent attempt to break the fixes of conversions and masks.

## How it showed
An ONNX file that numbers a target's classes otherwise than the challenge is scored as it is, though a labelled sample shows the mistake. One got an AUROC of 0.04.

## Cause
The trial looks only for swaps between targets. Python checks the classes of fitted models, but not of files.

## Fix
None yet.

## Cost
None.

## Tests
`test_a_file_with_its_classes_in_another_order_is_stopped` is marked as expected to fail.
