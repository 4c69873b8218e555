# S34: a score that waited for an approval blamed another challenge

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of P23.

## How it showed
A hostile reading of [P23](P23-approval-while-waiting.md) found it. Five hospitals were left, and one had not approved the team. The status of the submission and of its finalist
said that their sums could be subtracted from another challenge's, of which there was none, and that "5 of 6 hospitals" had come.

## Cause
The status counted a hospital that stays out as one that is there.

## Fix
It names the hospitals whose approval is missing, and does not count them.

## Tests
`ledger.AScoreThatWaitsForAnApprovalSaysSo`, seen to fail first. It also seals both tallies once the approval has come.

## Cost
None. No rule reads the status.

## What was tried and failed
Nothing.

## Attempts to break the fix
A test of the same wait on a panel that revocations had left without a cohort found [S41](S41-status-hid-a-latecomers-approval.md).
