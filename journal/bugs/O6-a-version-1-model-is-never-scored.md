# O6: hospitals refused an unproved model that version 1 had saved

**Status:** fixed.

**Found by:** an independent test of the operators' tools.

## How it showed
A network at half the limit on cost was pending at the upgrade, or was a finalist after it. It was never scored.

## Cause
Hospitals admit each model again, and version 2 raised some operators' costs. Proved models of version 1 were excused from the limit, and unproved ones were not.

## Fix
Both go through `model.TaskOfVersion1`. For those tallies alone, a hospital takes the cost on the word of the quorum that saved the model. Every other check stays.

## Tests
`recordset.TestOnlyAModelOfVersion1IsExcusedFromTodaysCosts`.
