# P2: a score was one hospital's own result

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
With 50,000, 1, 1, 1 and 1 records, the ledger published the large hospital's matrix, give or take one.

## Cause
A panel's first cell, and a final of everyone, were exempt from the 75% limit.

## Fix
Neither is. The largest hospitals wait outside until the rest keep to it, and if too few are left, scores wait and say why.
`challenge show` names such a hospital, and `challenge open` refuses without `--early`, and warns of the same in the final.

## Tests
`NoHospitalHoldsNearlyAllOfAPanelsFirstCell`, seen to fail first. New: `AFinalOfEveryHospitalKeepsTo75Percent` and `AnOrganiserIsToldWhoIsTooLarge`.

Tests that changed:
- `e2e.AScoreIsNeverOneLargeHospitalsResult` waited for a score and read it. It now requires the organiser's warnings, and a submission that is held for that reason.
- `ALongProofIsNoStall` and `AProofThatIsNoLongerAwaitedExcusesNoOtherWait` have 1,000 records at each small hospital, where they had 10.

## Cost
A panel with one dominant hospital gives no score until it enrols fewer records or others join. A challenge that opens by the clock tells its organiser only through `challenge show`.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading of first cells, finals, cells formed anew after a revocation, and histories that challenges share found no sum that escapes the limit. Subgroups still did ([P4](P4-one-hospitals-subgroup.md)).
A hospital that waited outside at first lost its say over teams: [P23](P23-approval-while-waiting.md).
