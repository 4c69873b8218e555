# G4: a hospital that left a challenge blocked all later second scores

**Status:** fixed

**Found by:** an independent test of the ledger's rules, on real nodes.

## How it showed
One hospital stopped reporting in one of two challenges. A later score over 6 hospitals in place of 11 was never made again.

## Cause
Four second scores wait for a stalled hospital, so that it can return. The fifth waited at the head of the common queue for one of those to end.

## Fix
Under rules 3 it waits in a queue of its own.

## Cost
None.

## Tests
`ledger.TestAHospitalThatIsGoneHoldsUpNoSecondScore`.
