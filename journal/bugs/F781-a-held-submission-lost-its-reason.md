# F781: after a recovery, a submission that was held no longer said why

**Status:** fixed

**Found by:** an independent attempt to break the fix of F675, on real nodes.

## How it showed
With every hospital stopped, a status named whom to ask. After a recovery it named nobody, until the hospitals came back.

## Cause
F675's fix had only finalists looked at again.

## Fix
Every submission that is collecting is.

## Cost
None.

## Tests
`ledger.TestAHeldSubmissionStillSaysWhyAfterARecovery`, seen to fail.
