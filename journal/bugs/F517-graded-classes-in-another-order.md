# F517: graded classes in another order passed

**Status:** fixed

**Found by:** an independent attempt to break the fix of [F94](F94-one-targets-classes-in-another-order.md).

## How it showed
With the classes low, medium and high and a labelled sample of 200, four of the five wrong orders were sent. The alphabetical one was published with an accuracy of 0.192 for 0.674.

## Cause
The check averaged the classes' gains in AUROC against all the rest. A middle class gains little, and diluted the others.

## Fix
With three classes or more, the trial also stops a model if two things hold, one of them beyond chance among all the orders that it tries.
Another order gets clearly more labels right. And the model tells the records of two of those classes apart the wrong way round, by the ratio of its two scores, which no class weights reorder.

## What was tried
Right labels cannot judge alone, since weights move a sound model's labels to the rare classes. Nor can a reversed pair: with only a slight gain in labels asked for, 5 draws of a heavily penalised regression were refused.
A pair by itself also missed the alphabetical order on 200 records with no bins, so the labels are counted over the whole order too.

165 fitted models (regressions, naive Bayes, trees, forests and boosting; with and without weights; strong, weak and useless; 3 to 8 classes, some rare) were judged on samples of 20 to 3,000.
None of 11,220 draws with true labels was refused, and none of 11,220 with shuffled ones. Another seed, with a threshold slightly lower for long cycles, refused one with shuffled labels.

| Wrong orders stopped, of 440, before and after | 60 records | 200 | 1,000 |
| --- | --- | --- | --- |
| no bins | 8, 41 | 70, 195 | 267, 351 |
| with bins | 48, 103 | 283, 337 | 405, 425 |

## Cost
A wrong order still passes where the sample cannot tell it from chance or from weights. Medium and high, swapped, pass on the 200 records above, and are stopped on 500.
Of draws in which the right order gained six standard errors of labels, 6% pass with bins, and 26% without.
A network with random weights can be stopped too, as that of `test_the_operators_that_pytorch_exports` was. That test now puts its last layer in the order that fits the sample best, and asserts the same.

## Tests
`trial.TestOneTargetsClassesInAnotherOrderAreNoticed` was seen to fail without the fix, in its three new cases. `trial.TestWeightedClassesInOrderPassOnAnySample` tries 108 weighted models that are in order.
