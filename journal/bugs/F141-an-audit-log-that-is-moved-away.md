# F141: reports cannot be audited once the log has been moved under a running node

**Status:** fixed

**Found by:** a reading of the code, in an independent test of a hospital's node.

## How it showed
After `audit.log` was renamed or deleted, as a rotation of logs does, no audit found the record of any later report.

## Cause
The node went on writing to the file that it had opened at its start.

## Fix
Before each line it checks that the name still leads to that file, and otherwise opens it again.

## Tests
`auditlog.TestALogThatIsMovedAwayIsBegunAgain`.
