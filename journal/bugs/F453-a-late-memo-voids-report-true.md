# F453: a memo that was still on its way voided a `report = true`

**Status:** fixed.

**Found by:** an independent reading of the fix of [F323](F323-report-false-undone-by-a-restore.md).

## How it showed
In a test of the node's keeper, `report = true` followed `report = false` before the ledger had the first one's memo. When that came, the challenge was retired again.

## Cause
The ledger showed no retirement, so the `report = true` was taken as spent, and the late memo for a later retirement.

## Fix
The data folder notes when such a memo is offered. Until the ledger has it or something later, no `report = true` is spent, and another memo follows.

## Cost
One small write for each change of what is retired.

## Tests
`enrolment.TestAMemoThatIsStillOnItsWayVoidsNoReportTrue`, seen to fail.
