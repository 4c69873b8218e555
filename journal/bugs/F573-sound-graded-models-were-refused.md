# F573: sound graded models were refused as having their classes in another order

**Status:** fixed

**Found by:** an independent attempt to break the fix of [F517](F517-graded-classes-in-another-order.md).

## How it showed
A default `RidgeClassifier` on five grades was refused on a sample of 5,000, as were regressions and a tree on six grades whose class weights grow with the grade. The advice was to renumber the classes, which would have been wrong.

## Cause
The trial judged labels by their AUROC against the rest. Weights, or a ridge's masking of middle classes, shift labels by a grade, so that a class's records are best marked by its neighbour's label.

## Fix
With three classes or more, such a finding on labels stands only if the other order also has the greater product of the moved classes' counts of right labels, by 2.5 standard errors. For a pair that is the odds ratio, which a shift along the grades does not reverse.
It is taken over the whole order, since a perfect model whose classes are in a cycle has no reversed pair of labels.

## Cost
Of 1,440 wrong orders of 3 to 5 grades, on 60, 200 and 1,000 records with and without bins, 1,116 were stopped before and 1,116 after.
This check now passes a wrong order in which some moved class never gets the label that stands for it. The checks of risks and of reversed pairs are unchanged.

## Tests
`trial.TestGradesWhoseLabelsAreShiftedPass` was seen to fail without the fix, on one of its 36 models. `trial.TestAPerfectModelsLabelsInACycleAreNoticed` passes with and without it. The models that first showed the bug now get their exact accuracy.
