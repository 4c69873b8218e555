# W85: a job was refused with a reason that was false

**Status:** fixed in pass 1

**Found by:** a hostile reading.

## How it showed
A hostile reading found it. Where one of five hospitals held over 75% of the training records, a team was told "5 hospitals have enrolled training records in sepsis, and a job takes 5".
The limit itself held. docs/reference/training.md did not mention it.

## Cause
The refusal took every panel without a cell to have too few hospitals, and counted those that were revoked.

## Fix
It names the hospital that is too large, and counts no revoked one. The document gives the limit.

## Tests
`ledger.TestNoRoundIsMostlyOneHospitals`, seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only, which found nothing.
