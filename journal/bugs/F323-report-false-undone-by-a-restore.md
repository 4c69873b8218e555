# F323: a restore still undoes `report = false`

**Status:** fixed

**Found by:** an independent test of a hospital's restores.

## How it showed
A backup with a `report = true` from an earlier rejoining reported again. So did a hospital that had left under version 2, once it lost its data folder.

## Cause
Any `report = true` overruled the memo, and the memo took retirements only from the settings.

## Fix
The memo has every challenge that the data folder keeps retired, unless only because that folder is too new to rule a fork out. The folder notes the height at which a `report = true` reached the ledger, and a later retirement voids the line. So does any, in a folder that has never seen the settings without it.

## Cost
A retirement after a fork or a recovery now outlasts the folder too. A backup that is taken between writing `report = true` and the next memo cannot be told from a fresh line.

## Tests
`enrolment.TestAReportTrueUndoesOnlyTheRetirementsBeforeIt`, and a case of `enrolment.TestARestoredMachineReportsNothingUntilItHasEveryWithdrawalAgain`.

**Upgrade:** To rejoin a challenge from a new or restored data folder, let the hospital run once before adding `report = true`.
