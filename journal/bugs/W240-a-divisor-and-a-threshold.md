# W240: dividing a trained model's logits changed its classes, if the organiser had set a threshold

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W181.

## How it showed
An attack on the fix of [W181](W181-weights-that-noise-has-swamped.md) gave a challenge a `threshold` of 0.05. Divisors of 8 and 16 changed the class of 106 and 131 of 500 records, while `train` and `verify` said that classes were the same.

## Cause
Dividing a logit brings its risk nearer to one half, and so can take it across any other threshold.

## Fix
The logits are divided about the threshold's own: the last output's bias gains that logit times 1 − 1/divisor.

## Tests
`export.TestDividedLogitsKeepEveryClassAtTheOrganisersThreshold`, seen to fail without the fix, with one output and with two.

## Cost
A file's bytes change only if it has a divisor and its challenge has a threshold.

## What was tried and failed
Nothing.

## Attempts to break the fix
Only its author's, by reading. No amendment can change a threshold, and its logit comes from `binning.Logit`, which is the same on every machine.
