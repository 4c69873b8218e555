# W70: naive Bayes was still read as logits with named classes, with several targets, or in a vote

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of W13.

## How it showed
A hostile reading of [W13](W13-probabilities-as-logits.md) found it. Fitted on "no" and "yes", MultinomialNB again had a Brier score of 0.2528 for its file's 0.2584. A soft vote of two had 0.2546.

## Cause
The wider allowance went only to the lone classifier whose last step was the Exp. The conversion puts a Gather behind it, a vote a Sum, and several targets never asked.

## Fix
Each target's own columns are followed back through steps that reorder, join or average them (`comesFromExp`).

## Tests
`model.RoundedProbabilitiesOutlastReorderingAndOtherTargets` and `test_rounded_probabilities_of_classes_with_names_are_not_taken_for_logits`, both seen to fail without the fix.
`model.AVoteWithRoundedProbabilitiesIsNotTakenForLogits` came with the fix; the fault that it guards was seen on a real vote.

## Cost
Logits that end in a Sum or a Mean with an exponential among its terms are taken for probabilities where they add up to within 0.01 of 1. No converter is known to write those.

## What was tried and failed
Nothing.

## Attempts to break the fix
Four kinds of naive Bayes were sent to real nodes, and one of them bagged, boosted, stacked, calibrated and set against the rest, with two and four named classes. Many were refused, since 32 bits do not follow them.
No published figure came from reading probabilities as logits. One was off for another reason: see [W90](W90-tied-risks-behind-labels.md).
