# W181: a trained model with very large weights can be refused a proof

**Status:** fixed in pass 2

**Found by:** the work on the fix of W180.

## How it showed
After [W180](W180-a-trained-model-is-refused.md), networks on the two small data sets of training.md are still refused at an ε of 1 or less, and softmax on digits at 0.5. Those got 60% to 64% of breast cancer right,
which is what a guess gets, and under 30% of digits. Random weights show it for 500 features too, from a standard deviation of 3. So did a job with a `learning_rate` of 20 and a `clip` of 64, and one with a scale of 10⁻³⁰,
before W180 was fixed; those two were not tried again. The hospitals' budgets are spent by then.

## Cause
The integer model's own rounding grows with the weights, and the limit of drift does not.

## Fix
If a trained model has no integer model, its file divides the last layer by the least power of two, up to 2^30, that gives it one. Classes are the same, and `train`, `verify` and the receipt's step "model" say what was done.
No limit of drift has changed, nor any file that could be proved before. The choice ignores the limits that an amendment can raise.

No divisor mends a scale of 10⁻³⁰, or a limit on cost that is too low. So `train` and `train check` first try the model with eight sets of ordinary weights, and refuse the job if the challenge would take none.
That is the client's check and no rule of the ledger, which uses no floating point.

In the clear, on the two small data sets, with three kinds of scale, every model with noise was then proved: softmax and networks of 1, 2 and 16 units, down to an ε of 0.1. The divisors reached 256, and were 1 at an ε of 8.
What is left is [W222](W222-a-model-that-learnt-nothing.md).

## Tests
`export.TestAModelThatNoiseHasSwampedCanBeProved`, `export.TestDividedLogitsKeepEveryClassAndNoAmendmentChangesThem`, `export.TestOnlyAJobThatCannotGiveAnAdmittedModelIsRefused` and
`e2e.TestAJobIsRefusedAtOnceOrItsModelCanBeProved` were seen to fail without the fix.

**Tests that changed.** The first has lost its mark, and has two more models. `export.TestAModelThatWasTrainedWithNoiseCanBeProved` now also wants a divisor of 1, so that it still holds W180's fix.

## Cost
Such a file's probabilities are not those of the weights, so its Brier score and calibration are its own. Its bytes depend on the limits of drift, so a later change to those can disown it, and must be treated as a change of format.
Checking a job's receipt converts the model once, or up to 31 times, which took two seconds at most.

## What was tried and failed
With every rounding of the file taken to be a `float64`'s, the test's three models still had drifts of 0.26 to 0.55, where 0.25 is allowed. With two more bits in each sum, all three are proved. But that only moves the limit, and changes the published rule and the integer model of nearly every file, so it was not kept.
A limit that grew with the scores would let more two-faced files through.

One set of trial weights refused a sound job with one hidden unit.

## Attempts to break the fix
Its author's random weights of five sizes, in nine shapes of model, with six scalings and two scales, found only what W222 describes.

A second attack found [W240](W240-a-divisor-and-a-threshold.md) and [W241](W241-a-job-that-needed-a-divisor.md). By reading, `train` and `verify` write the file with the same code, from terms that no amendment
can change. It found the changed tests as strict as before: each keeps its models, and W180's asks for more.
