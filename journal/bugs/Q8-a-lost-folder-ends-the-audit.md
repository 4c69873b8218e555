# Q8: a hospital that loses its data folder cannot audit its earlier reports

**Status:** open. A hospital that has lost its data folder can no longer show an auditor that its earlier reports were true. Back up `audit.log` in that folder, and guard it like the records.

**Found by:** a reading of the promises against the guides.

## How it showed
After a score, a hospital's folder was emptied. `hospital audit` then said that it has no audit record of the report. Promises 315 and 322 together say that its key and records are enough.

## Cause
An audit encrypts the counts again with the report's seed, which is drawn at random and kept only in `audit.log`.

## Fix
None was built. A seed that follows from the key and the records would let whoever has those open every report, and not only its noise ([K13](K13-a-key-opens-past-noise.md)). And no change can bring back the seeds of reports that exist.

## Cost
None.

## Tests
`e2e.TestAHospitalCanAuditAReportFromBeforeItLostItsFolder` is marked as expected to fail.
