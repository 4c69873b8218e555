# C3760: behind a queue, a report lingered for a hospital that was not asked

**Status:** fixed.

**Found by:** an independent test of `c3a499d9`. It was not run on real nodes.

## How it showed
A latecomer that is in no cell owes no report, and is sending some on another challenge. Behind a queue of 8 s, each tally's last report then waits 4 s for its batch and 4 s for its group. Before that commit those were 0.3 s and 0.7 s.

By reading, the same waits could outlast a `stall` of 8 s or less, if a hospital commits and dies. Healthy ones might then be left out. The default is 60 s.

## Cause
A member expected every seat that was not absent, and takes a hospital to be at work if it is sending any report at all.

## Fix
It expects no seat that neither owes the report nor has it counted. A queue lengthens each wait to a twelfth of the `stall` at most, which changes nothing at the default.
A member still goes by who was absent when it began on the tally. So one that commits and then dies costs that tally both waits.

## Tests
`tallies.TestNoReportLingersForAHospitalThatIsNotAsked` and `TestNoQueueMakesAReportLingerForMuchOfTheStallTime`.
