# Q8: a hospital that loses its data folder cannot audit its earlier reports

**Status:** fixed.

**Found by:** a reading of the promises against the guides.

## How it showed
After a score, a hospital's folder was emptied. `hospital audit` then said that it has no audit record of the report. Promises 315 and 322 together say that its key and records are enough.

## Cause
An audit encrypts the counts again with the report's seed, which was drawn at random and kept only in `audit.log`.

## Fix
Each report carries its seed and the places of its withdrawn records, sealed under a key that follows from the identity key and the records. [The decision](../2027-01-10-one-sync-before-a-report.md) has the options.
No change can bring back the seeds of earlier versions' reports, so those still need their `audit.log`.

## Cost
A report has 60 bytes more, and 4 for each patient who may withdraw. Whoever has the key and the records can open it, and could already run its model on those records ([K13](K13-a-key-opens-past-noise.md)).

## Tests
`e2e.TestAHospitalCanAuditAReportFromBeforeItLostItsFolder`, which failed before, and `hospital.TestAuditPassesOnlyATrueReport`, for both kinds of report.
