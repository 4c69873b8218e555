# K2: a withdrawal is lost with the hospital's machine

**Status:** fixed

**Found by:** a review of the known limits.

## How it showed
A machine was rebuilt from a backup that was older than a withdrawal. The next report counted the patient, with no warning.

## Cause
Both lists were on the machine.

## Fix
Under rules 3 a node keeps a sealed memo of its list on the ledger. One whose list lacks a patient of that memo reports nothing, and says what to do. [The decision](../2027-01-09-a-memo-on-the-ledger.md) has the options.
A node also copies the list into a new data folder, and forgets no id while it runs.
A withdrawal that no memo has yet is [F140](F140-a-withdrawal-before-its-memo.md).

## Cost
A hospital whose patients can withdraw posts a sign of life with 96 more bytes with each report, at most one in 5 s in the long run, and one every ten minutes when idle. Rules 3 have the new field.

## Tests
`enrolment.TestARestoredMachineReportsNothingUntilItHasEveryWithdrawalAgain`, `enrolment.TestARunningNodeForgetsNoWithdrawalWhenItsListsAreRestored`, `enrolment.TestAMemoShowsNothing`, `enrolment.TestAMemoMissesAnyOnePatientOfALongList`, `ledger.TestTheLedgerKeepsAHospitalsLastMemo` and `e2e.TestAPatientWithdrawsAndScoringGoesOn`.

**Upgrade:** Under rules 3, a hospital whose list of withdrawals has lost an id reports nothing until that is withdrawn again, or `withdrawn_replaces` is set as its log says.
