# W13: two probabilities were taken for logits

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A forest whose leaves give each class a share was proved with a softmax on top: a Brier score of 0.175 for 0.149. MultinomialNB had 0.2529 for its file's 0.2584.

## Cause
The conversion could not see that two sums of leaves add up to 1. And in 32 bits, naive Bayes misses a sum of 1 by more than the 0.0001 that was allowed.

## Fix
Two sums of leaves are read as several are: as probabilities if they always add up to 1, and not proved if they may. A classifier's scores that come from an Exp, as those of naive Bayes do, may
miss 1 by 0.01, with any number of classes.

## Tests
`trial.TwoSumsOfLeavesThatAddUpToOneAreNotProvedAsLogits`, `model.OnlyExponentialsAreTakenForRoundedProbabilities`, and `test_probabilities_that_round_past_a_sum_of_one_are_not_taken_for_logits`.
Each was seen to fail without the fix.

**Tests that changed.** The first passed once the trial stopped gaps in the Brier score, so it now also demands the file's own bins. The last no longer takes a
refusal.

## Cost
The rule for reading outputs changed, for scores that come from an Exp.

## What was tried and failed
The first fix allowed 0.01 for any scores that were not negative. Ordinary logits fall that near by chance, and those records got a wrong risk. The outside check
found that in *latecomers*, on five seeds of five. So the graph decides now, and not the record.

## Attempts to break the fix
A hostile reading sent two linear outputs that add up to 1, and to 1.01, of which some are negative. The first was read as probabilities. The second was read as logits, by the rule, and kept its AUROC.

A hostile reading of the second fix found the same wrong score with named classes, with several targets and in a vote: see [W70](W70-rounded-probabilities-behind-a-gather.md).
The integer model cannot disagree, since no class's scores that come from an Exp are proved.
