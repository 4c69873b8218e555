# W222: a trained model that gives all records nearly the same scores can be refused a proof

**Status:** fixed. No model is refused a proof for its rounding.

**Found by:** the author of the fix of W181.

## How it showed
While [W181](W181-weights-that-noise-has-swamped.md) was being fixed, jobs without noise were run in the clear on the digits. On tight scales, softmax was refused after one round with the least `learning_rate` and `clip`.
So were networks of one or two units after one round, or with a `learning_rate` of 20 and a `clip` of 64. Their drifts were 0.07 to 4.6 times their spreads. None of those jobs was refused on the default scale, nor with 16 units, nor on breast cancer.
It is the same without the fix of [W191](W191-a-steep-curve-magnifies-rounding.md). The hospitals' budgets are spent by then.

Random weights show it for networks with a standard deviation of 0.01. With larger ones, some networks were refused whose scaling was far from the features' own, such as a centre of 2,010 on a scale from 0 to 30,
though their jobs pass `train check`. Their inputs hardly vary, but why each was refused was not looked into. One with centres of 7,000, scales of 0.1 and the largest weights was refused on the default scale too.

## Cause
Drift is limited as a share of how far the scores vary. The integer model's tables and steps have errors of a fixed size, and these scores hardly vary.

## Fix
In part. If no divisor lets the model be proved, its file multiplies the logits by the least power of two that does, about the challenge's threshold. `train` and `verify` say so.
Admission is unchanged, and so is every file that could be proved before.

360 jobs were run in the clear on the digits and on breast cancer, on tight and default scales: softmax and networks of 1 to 16 units, for 1 to 20 rounds, from the least `learning_rate` and `clip` to 20 and 64.
Ten had been refused. All are now proved, those ten with a factor of 2 or 4.

What is left showed only with random weights. Of 675 such models, 32 are refused, all with centres off the features' scales, or 70,000 times their own scales. So are 19 others, networks whose weights
have a standard deviation of 0.001 or less in both layers, which is far below where a job starts them. There the drift grows with the factor as the spread does. A model whose weights are all 0 is refused too.

## Tests
`export.TestAModelThatHasLearntNothingCanBeProved` and `export.TestMultipliedLogitsKeepEveryClass` were seen to fail without the fix.
`export.TestAJobWhoseInputsAreNearlyAllClippedIsRefusedOrCanBeProved` is marked as expected to fail.

**Tests that changed.** The first has lost its mark. Others take the divisor as a `float64`, and check what they did before.

## Cost
Such a file's probabilities are surer than what was learnt, so its Brier score and calibration are not those of the weights. A checked job has the new field `logits_multiplied_by`.
For a model that nothing mends, the search takes twice as long: up to 3 s with 64 features and ten classes.

## What was tried and failed
Dividing the logits does not help, since the spread shrinks with them. The limit was not waived for small drifts, since a two-faced file can scale its scores down.
`train check` could refuse a job whose centres are off the scales, before it spends anything. That was not built: most such models are proved, and one such centre among good ones does no harm.

## Attempts to break the fix
Its author's are the random weights above.

A hostile reading found that a factor could take every risk to 0 or 1 ([W341](W341-multiplied-logits-tie-every-risk.md)), so a model with a large bias gets none. With thresholds from 0.02 to 0.45, no job got a factor.
By reading, `train` and `verify` write the file with the same code. The tests that changed are as strict: the first has the same model and no mark, and the others differ only in a type.

A second reading held the files' risks against the documents, and found nothing ([W341](W341-multiplied-logits-tie-every-risk.md)).

## How it was closed
What was left after the above: Fixed in part in pass 3. A trained model whose centres and scales are far from the features' own, or a network whose scores all but never vary, can still be refused by a challenge that requires proofs.
It was closed by [scoring the step model that the team submits](../2027-01-08-the-team-submits-the-step-model.md).
