# F370: a worker is given the whole seed of a report's ciphertexts

**Status:** fixed

**Found by:** a reading of the code, and then reproduced by its test.

## How it showed
With the seed that it was lent for its proof, a worker could confirm a guess at a report's noise and withdrawals from the published ciphertexts. A prover had that seed too.

## Cause
The ciphertexts that a proof of inference covers had the same seed as the rest.

## Fix
Theirs is now a hash of that seed, and workers and provers get only the hash. The audit log says which reports are made so. Members and older workers see no difference.

The first form of this fix split the seed only if a report had further ciphertexts, while the prover always took the hash. Members refused the other reports, so those submissions were never scored.
The wait for a memo, which came in the same commit, was wrongly suspected. The hospitals' logs named the refusal at once.

## Cost
A program of version 2 cannot audit a proved report that this one made.

## Tests
`fleet.TestAWorkersSeedOpensOnlyWhatItsProofCovers`, and `rowproof.TestTheSeedApartGivesTheFirstOpenings`, which fails on the first form.
