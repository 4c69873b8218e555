# F431: a status never said that a hospital had retired the challenge

**Status:** fixed.

**Found by:** an independent test of held scores, on real nodes.

## How it showed
A hospital wrote `report = false`. The next score waited, and its status read as if that hospital were only down.

## Cause
The ledger could record a retirement, and no hospital sent one.

## Fix
Each memo goes with the names of the retired challenges, and one is posted whenever the ledger has others. That includes those which the node retires for its own doubt, as in [K14](K14-a-recovery-that-lost-nothing.md), or for a recovery while it runs.

## Cost
One entry for each change. Under rules 2 only the hospital's log says so.

## Tests
`e2e.TestATeamIsToldWhichHospitalsHaveRetiredItsChallenge`, seen to fail.
