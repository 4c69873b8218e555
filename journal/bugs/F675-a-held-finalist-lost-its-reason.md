# F675: after a recovery, a finalist that was held no longer said why

**Status:** fixed

**Found by:** the mixed simulation, with seed 584392912407 of `TestHospitalsThatDripTheirReports`.

## How it showed
A finalist waited for good, and its status named nothing that anybody could do.

## Cause
A recovery clears the mark that a tally is held. If no hospital was awaited on that final, nothing had it looked at again.

## Fix
From rules 3, a recovery has each final that is collecting looked at again. It has no reports then, so nothing can be sealed by that.

## Cost
None.

## Tests
`ledger.TestAHeldFinalistStillSaysWhyAfterARecovery`, seen to fail without the fix. That seed passes too.
