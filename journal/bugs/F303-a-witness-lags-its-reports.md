# F303: a hospital's witness lagged its reports

**Status:** fixed.

**Found by:** an independent test of snapshots.

## How it showed
A hospital died within 5 s of its reports, and came back on a snapshot with `original` left in place, while the members went back to backups. In two runs of three, a privacy budget was spent twice.

## Cause
The witness was written only on a timer. It was then no further than the snapshot, which so passed for the hospital's own folder.
A round of training has no audit record, so not even the folder knew of it until the timer.

## Fix
Before any report leaves, the folder and then the witness are brought up to the block at which the ledger asked for it. Reports that wait together share the writes.
A folder that cannot be written stops the hospital, as its audit log does.

## Cost
Up to two synced writes of small files before a report. A witness that cannot be written is still only warned of, as a lost one would be.

## Tests
`e2e.TestNoReportLeavesBeforeItsHospitalsWitnessKnowsOfTheTally`, seen to fail.
