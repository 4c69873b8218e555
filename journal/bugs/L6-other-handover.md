# L6: after a change of members, one liar locked clients, hospitals and members out

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A liar sent a good handover with another quorum's signatures than the ledger's. Whoever saw that copy first refused every honest member from then on, and
`verify` called true receipts invalid.

## Cause
`Trust.Extend` compared a known handover with its signatures. Any quorum's signatures are good, so one change has many good handovers.

## Fix
It compares the change alone. If the signatures differ, it checks them too, so that no byte of a receipt goes unchecked.

## Tests
`TestAHandoverWithOtherSignersIsTheSameHandover`, `TestOneMemberCannotLockAClientOutAfterAHandover`, `TestOneMemberCannotLockHospitalsOutAtAHandover`,
`TestOneMemberCannotStopAnotherForGoodAfterAHandover` and `TestNoStrangersReceiptMakesAVerifierRefuseTrueOnes`. All five failed before the fix.

## Cost
A party that holds another copy checks one more quorum of signatures for each new certificate that carries the handover. Not measured.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading considered handovers that are repeated, out of order, empty, and signed by too many or too few. It found no break.
