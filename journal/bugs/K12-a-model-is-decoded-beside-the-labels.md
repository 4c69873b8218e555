# K12: a team's integer model is decoded beside the labels

**Status:** no bug found.

**Found by:** a review of the known limits.

## The suspicion
A fault in the decoder could leak records through a proof, and a hospital takes an admitting child's word for the runnable file ([P801](P801-a-summary-sets-its-own-limits.md)). Either needs a file that takes a process over.

## What was tried
`intmodel.FuzzDecode`, `proving.FuzzAdmit` and `sandbox.FuzzSummary` ran for 25 s each, on 475,000, 356,000 and 187,000 inputs, and found nothing. That is a short search, and the exposure remains.

## Tests
Those, and `prover.TestAProverIsConfinedAndHasOnlyWhatItWasGiven`.
