# S41: a score that waited for a latecomer's approval asked for five new hospitals

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of S34.

## How it showed
An attack on [S34](S34-status-hid-an-approval.md) found it. A revocation had left a panel no cohort, and five new hospitals had enrolled. One had not approved the team, and the status still said
that no score could come until five had enrolled.

## Cause
The fix of S34 covered only a panel with no cell.

## Fix
That status, and the refusal of new submissions, now name the hospitals whose approval is missing.

## Tests
`ledger.AScoreThatWaitsForALatecomersApprovalSaysSo`, seen to fail first.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only: the change is to words that are never stored, so it cannot make members differ. Nothing was found.
