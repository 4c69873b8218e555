# P2102: one hospital's claim brought a result without a rival's last model

**Status:** fixed

**Found by:** an independent test of epochs.

## How it showed
A hospital said that it could not prove a model that was saved a second before the close. The board at once showed a result without it, and opened again later.

## Cause
A result waited for no first score that had a claim, so that no team could keep it open.

## Fix
It waits until the claim's lease has run out, and the score still cannot be sealed.

## Tests
`ledger.TestOneHospitalsClaimBringsNoResultWithoutTheLastSubmission`.
