# C3750: one member could leave out the proofs of inference that a reader had asked for

**Status:** fixed

**Found by:** an independent test of `65c2e121`.

## How it showed
A member answered `tallyboard receipt --with-inference` without the feature commitments. The command succeeded, and whoever had the model could not check that receipt.
No reader was told that inference had been checked.

## Cause
Only a check with the model missed them, and this reader has none.

## Fix
The client holds a receipt to its request, and asks another member.

## Tests
`client.TestProofsOfInferenceComeToWhoeverNeedsThem`.
