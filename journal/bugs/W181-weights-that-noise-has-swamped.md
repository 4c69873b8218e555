# W181: a trained model with very large weights can be refused a proof

**Status:** open. A trained model whose weights have grown very large, as when noise swamps a small data set, can be refused by a challenge that requires proofs.

## How it showed
After [W180](W180-a-trained-model-is-refused.md), networks on the two small data sets of training.md are still refused at an ε of 1 or less, and softmax on digits at 0.5. Those got 60% to 64% of breast cancer right,
which is what a guess gets, and under 30% of digits. Random weights show it for 500 features too, from a standard deviation of 3. So did a job with a `learning_rate` of 20 and a `clip` of 64, and one with a scale of 10⁻³⁰,
before W180 was fixed; those two were not tried again. The hospitals' budgets are spent by then.

## Cause
The integer model's own rounding grows with the weights, and the limit of drift does not.

## Fix
None. `train` no longer calls its file ready, and says to try it with `model check`.

## Tests
`export.TestAModelThatNoiseHasSwampedCanBeProved`, which is marked as expected to fail.

## Cost
None.

## What was tried and failed
With every rounding of the file taken to be a `float64`'s, the test's three models still had drifts of 0.26 to 0.55, where 0.25 is allowed. With two more bits in each sum, all three are proved. But that only moves the limit, and changes the published rule and the integer model of nearly every file, so it was not kept.
A limit that grew with the scores would let more two-faced files through.
