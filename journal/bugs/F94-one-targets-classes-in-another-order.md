# F94: a file with one target's classes in another order was sent

**Status:** fixed

**Found by:** an independent attempt to break the fixes of conversions and masks.

## How it showed
An ONNX file that numbers a target's classes otherwise than the challenge was scored as it is, though a labelled sample shows the mistake. One got an AUROC of 0.04.

## Cause
The trial looked only for swaps between targets. Python checks the classes of fitted models, but not of files.

## Fix
The trial takes each output's AUROC for each class, by its risks and by its label, and swaps outputs while that gains. It stops the model if every class that moves gains, by over 0.1 and four standard errors on average. The challenge's sample is asked too when a team gives its own, whose labels may have the same mistake.

## Cost
A model that is truly far worse than chance on the sample needs `--force`. A sample with no labels, or shuffled ones, shows nothing, and a file has no names for its classes.

## Tests
`trial.TestOneTargetsClassesInAnotherOrderAreNoticed` was seen to fail without the fix. `trial.TestClassesInOrderPassOnAnySample` tries 450 models that are in order, and `test_a_file_with_its_classes_in_another_order_is_stopped` has lost its mark.
