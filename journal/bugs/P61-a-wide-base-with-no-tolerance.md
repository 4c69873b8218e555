# P61: a revocation before the first seal left a wide base no tolerance

**Status:** fixed

**Found by:** an independent test of epochs.

## How it showed
Among 59 hospitals, the base had none, so any absence would have made a score partial until the next epoch.

## Cause
Cells that are formed anew got their base as in a migration.

## Fix
Only the migration names one without its tolerance.

## Tests
`ledger.TestARevocationBeforeTheFirstSealLeavesAWideBaseItsTolerance`.
