# C3751: a wait never ended if the client came to hold the model during it

**Status:** fixed

**Found by:** an independent test of `65c2e121`.

## How it showed
A Go program began to wait for a score, and then gave the same client its model. The client called every member's answer false until its deadline.

## Cause
It had asked for a receipt without the proofs of inference, and checked that with the model.

## Fix
A receipt that was asked for without those proofs is checked without the model, and says so.

## Tests
`client.TestProofsOfInferenceComeToWhoeverNeedsThem`.
