# W90: a sample's labels hid what tied risks cost, and an AUROC was off by up to 0.008

**Status:** fixed in pass 1

**Found by:** a trial as a new user.

## How it showed
LightGBM with 200 to 500 trees was fitted on 80% or 95% of a team's records, and all of those were its sample. With default terms, its AUROC was published 0.003 too low on a
real table of road accidents, and 0.005 to 0.008 too low on a simulated 2% outcome, with no warning. A weakly penalised logistic regression lost 0.003, and a naive Bayes 0.006.

## Cause
[W65](W65-risks-tied-at-zero.md) let a model through if the sample's labels were not fitted perfectly. The records that it knew by heart then thinned out the gap that the others showed.
Its limit of 5% was also too high.

## Fix
Labels excuse nothing. A model is refused if the file ties over 3% of all pairs of records that the library ranks, or over 1% of the pairs with one record of each class.
The first limit is from 648 LightGBM models on six tables, five of them real, with the runtime's logistic function simulated:

| pairs tied on the sample | models | worst loss of AUROC on other records |
| --- | --- | --- |
| up to 2% | 244 | 0.0006 |
| 2% to 3% | 49 | 0.0012 |
| 3% to 5% | 53 | 0.0021 |
| over 5% | 302 | 0.034 |

## Tests
`test_tied_risks_are_refused_though_the_model_was_fitted_on_only_most_of_the_sample` and `test_a_few_tied_risks_are_refused_if_both_classes_have_them`. Both were seen to fail without the fix.
The cases above are all refused now.

## Cost
More overconfident models are refused whose figures would have been within the limits, and need fewer trees, a stronger penalty or `force=True`. No default LightGBM in the study tied over 0.7%.

## What was tried and failed
Letting labels excuse only linear models and naive Bayes still let the logistic regression through.

## Attempts to break the fix
Fifteen ordinary models were run on scikit-learn's table of breast cancer, where risks near 0 and 1 are common, with either class as the positive one. Every published figure was within its limit,
and only a logistic regression with a tenth of the default penalty was refused for its ties.

The first limit has since been lowered to 2% ([W401](W401-a-sixth-of-the-records-tied.md)).
