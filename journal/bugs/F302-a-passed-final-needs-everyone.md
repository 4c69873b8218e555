# F302: a final that a later one had passed needed every one of its hospitals

**Status:** fixed

**Found by:** an independent attempt to break the fix of G1, on real nodes.

## How it showed
Two of a first final's six hospitals were down, and a later final on the same records was sealed over five others. One of the two returned, and the first final was never published.

## Cause
The later final stored the six as a cell, to keep them free. The rules then took that cell for a sum that had been decrypted.

## Fix
A final's seal stores no new cell that its own sum lacks.

## Cost
If the later sum does hold all of the first final's hospitals, they stay one cell, and under 2K of them are then all needed.

## Tests
`ledger.TestAFinalThatWasPassedNeedsNoMoreHospitalsThanBefore`, seen to fail without the fix.
