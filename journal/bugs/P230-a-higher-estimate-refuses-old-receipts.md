# P230: a rise in the estimate of a proof's cost could refuse a saved model, and its receipts

**Status:** fixed in pass 3

**Found by:** a hostile reading.

## How it showed
A hostile reading found it, once the estimate had risen for tables of over 128 cells. It was shown without nodes. A tally had a cost of 9,731, which was its challenge's limit, and the program estimated 9,732.
`proving.ModelOf` refused it. Hospitals, members, the verifier and the audit all call that, and [old receipts must verify with every later program](../../docs/guides/upgrading.md#what-is-too-old). No release has had another estimate.

## Cause
The saved cost was rightly not compared with the new one. But the new one was still held to `max_proof_cost`.

## Fix
A saved model may cost twice the limit. A new submission may not. The guide to upgrading says what a change of the estimate needs.

## Tests
`proving.TestASavedModelOutlastsARiseInItsCostPastTheLimit`, seen to fail without the fix.

## Cost
A whole quorum of liars could have a hospital prove a model of up to twice the limit.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author only, by reading. The ledger still holds the vouched cost to the limit, and members vouch only for what is within it by their own estimate.

An independent review found nothing. A model that costs 9,732 was tried under five limits, with proofs optional and required. `Admit`, `AdmitSmall` and `Judge` gave it no proof at a limit of 9,731.
The three forms of `ModelOf` took it at 4,866, and refused it at 4,865. By reading, members vouch only by the first three, never from a cached model, and an offer needs a quorum on the same cost.
Twice the highest limit fits in 32 bits. A verifier still compares the digest and checks every proof, so the only new thing that it accepts is the quorum's lie under Cost. No node was run.

A third reading, in pass 4, found nothing. No amendment changes `max_proof_cost`. The test passed, and no new case was run.
