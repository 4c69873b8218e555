# S820: members go on expecting a hospital that has missed

**Status:** fixed.

**Found by:** reading the waits of `desk-stall.json` score by score.

## How it showed
From the miss until the hospital's lease ran out a minute later, a small model's score took 1.3 s, and otherwise 0.7. Nothing was wrong or lost.

## Cause
A member holds a checked report for up to 0.7 s, to sync it with the rest of its tally. It expected every hospital that was not absent, and a miss is no absence.

## Fix
It does not expect one that has missed either.

## Tests
`tallies.TestNoReportLingersForAHospitalThatHasMissed` failed before.
