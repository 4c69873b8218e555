# P304: a best was lost on a base that came and went during a migration

**Status:** fixed

**Found by:** an independent test of epochs.

## How it showed
After an upgrade from version 1 or 2, a team's new best was ranked on a base that gave way before the old scores' merits were stated. It was never scored again.

## Cause
Teams are held against a base only once those merits are known, so the base between was never anybody's last.

## Fix
Until then every new score waits, and the review drops those that the base ranks.

## Tests
`ledger.TestABestIsCarriedFromABaseThatCameAndWentDuringAMigration`.
