# F371: one bad sector in `audit.log` blocks audits of all later reports

**Status:** fixed

**Found by:** a reading of the code, and then reproduced by its test.

## How it showed
With one sector that gave an I/O error, no audit record after it was found. No real disk was made to fail.

## Cause
The search ended at the first error.

## Fix
It passes over each such sector, and names the error only if the record is not found.

## Cost
None.

## Tests
`auditlog.TestABadSectorCostsOnlyItsOwnAuditRecords`.
