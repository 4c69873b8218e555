# P8: a training round cost more privacy than was charged, and a liar can aim its noise

**Status:** open. In a training job with noise, a lying hospital can push each count by 14 standard deviations of its noise, in a direction that it chooses.

## How it showed
Against one of five hospitals, a round cost 24,992,808 where 20,000,000 was charged. A report's range has room for 14σ of noise, and a liar can send its end.

## Cause
Noise was sized for K hospitals, each of which knows its own. A round's noise is in the same ciphertext as its gradient, so no coin can choose its sign.

## Fix
The first half is fixed: noise is sized for K − 1. The second needs the noise in ciphertexts of its own and a coin for each round, as a score has. That doubles a report, and changes sums and receipts.

## Tests
`training.TestAJobKeepsItsEpsilonAgainstOneOfItsOwnHospitals` was seen to fail. `training.TestALiarCannotAimItsNoise` is expected to fail.

Tests that changed: `training.TestAnyKHospitalsAddTheStatedNoise` holds four hospitals' noise to the same limits, where it took five.

## Cost
With K = 5, σ is 12% larger. The tables of accuracy in docs/reference/training.md were measured before that.

## What was tried and failed
The coin has not been tried.
