# S220: a team is not refused while a hospital's new list cannot reach the ledger

**Status:** fixed in version 2

**Found by:** an independent attempt to break the fix of P263, on real nodes.

## How it showed
It is what remains of [P271](P271-a-first-report-under-a-new-requirement.md). An operator requires approval while the node is cut off, and an unlisted team joins. If the hospital has not reported, it stays out until it approves that team.
If it has, or the operator only took the team off a list that the node had checked already, the team's scores cover it.

## Cause
The members refuse a team by the list that the ledger has.

## Fix
A list takes effect by `hospital enrol`, which needs no node, and succeeds only once the ledger has the list. Saving the file no longer stands for posting it. See [enrolment by command](../2027-01-08-enrolment-by-command.md).

## Tests
`e2e.TestOnlyTheCommandEnrolsAndItsListOfTeamsHoldsWhenItReturns`; `e2e.TestAWithdrawalHoldsWhileTheHospitalIsCutOff`.

## Cost
None.

## What was tried and failed
Nothing was built in vain. A node that has yet to report could stay out for any team that is taken off its list, but that would also shut out one that had joined with its approval.
The delay of a node that is only busy was removed: see [P272](P272-a-list-waits-for-a-large-file.md).

## Attempts to break the fix
If the whole site is cut off, the command fails and says that nothing was posted. Until it succeeds, the members go by the list that they have.
