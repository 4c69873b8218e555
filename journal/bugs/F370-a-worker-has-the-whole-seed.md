# F370: a worker is given the whole seed of a report's ciphertexts

**Status:** fixed

**Found by:** a reading of the code, and then reproduced by its test.

## How it showed
With the seed that it was lent for its proof, a worker could confirm a guess at a report's noise and withdrawals from the published ciphertexts. A prover had that seed too.

## Cause
The ciphertexts that a proof of inference covers had the same seed as the rest.

## Fix
Theirs is now a hash of that seed, and workers and provers get only the hash. The audit log says which reports are made so. Members and older workers see no difference.

## Cost
A program of version 2 cannot audit a proved report that this one made.

## Tests
`fleet.TestAWorkersSeedOpensOnlyWhatItsProofCovers`.
