# W13: two probabilities were taken for logits

**Status:** fixed in pass 1

## How it showed
A forest whose leaves give each class a share was proved with a softmax on top: a Brier score of 0.175 for 0.149. MultinomialNB had 0.2529 for its file's 0.2584.

## Cause
The conversion could not see that two sums of leaves add up to 1. And in 32 bits, naive Bayes misses a sum of 1 by more than the 0.0001 that was allowed.

## Fix
Two sums of leaves are read as several are: as probabilities if they always add up to 1, and not proved if they may. Scores of which none is negative may
miss 1 by 0.01, with any number of classes.

## Tests
`trial.TwoSumsOfLeavesThatAddUpToOneAreNotProvedAsLogits`, a new case of `model.Predict`, and `test_probabilities_that_round_past_a_sum_of_one_are_not_taken_for_logits`.
Each was seen to fail without the fix.

**Tests that changed.** The first passed once the trial stopped gaps in the Brier score, so it now also demands the file's own bins. The last no longer takes a
refusal. The simple model in `lab/clear` follows the new rule.

## Cost
The rule for reading outputs changed. A record whose two logits happen to be positive and within 0.01 of a sum of 1 is read as probabilities; the band was 0.0001.
Its class stays the same. The trial shows that for a proved model, whose integer model reads logits throughout.

## What was tried and failed
Nothing.
