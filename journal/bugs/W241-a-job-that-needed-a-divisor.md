# W241: `train` refused a job whose model could have been proved

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W181.

## How it showed
An attack on the fix of [W181](W181-weights-that-noise-has-swamped.md) tried seven shapes of model, five scales and eleven scalings. `export.Check` refused 16 of those jobs. For 15, a file with random weights was indeed refused a proof.
The other was softmax on 190 features with centres of 7,000 and scales of 0.5, whose file was proved with a divisor of 8.

## Cause
The check wrote its trial files with no divisor.

## Fix
If it would refuse the job, it first tries its last weights with the divisor that they would get.

## Tests
`export.TestAJobThatOnlyNeedsADivisorIsNotRefused`, seen to fail without the fix.

## Cost
A refusal takes up to 32 more conversions.

## What was tried and failed
Nothing.

## Attempts to break the fix
Only its author's. The jobs that the tests of W181 want refused still are.
