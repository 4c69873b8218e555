# F140: a withdrawal is lost if the machine is lost before the next memo

**Status:** open. A withdrawal is forgotten if the hospital's machine is lost before the ledger has a note of it, which takes a block or two while it reports, ten minutes when idle, and any time while it is stopped, cut off or under rules 2, so back up the list after each one.

**Found by:** the design of the fix of [K2](K2-withdrawal-lost-with-the-machine.md).

## How it showed
A patient withdraws, and the machine is restored from an older backup before the node has posted a memo.

## Cause
Nothing outside the machine knows of the withdrawal until then. No report waited for a memo, and under load there was one in 5 s, so a score could leave the patient out before the ledger had that.

## Fix
In part. Each task asks for a memo as it begins, and its report waits until the ledger shows that one, whether or not anyone has withdrawn. So no work that began after a withdrawal is sent before the ledger has it.
Another memo goes with the report, for those who withdrew during the task. To wait for that one only then would show the withdrawal, and if every report waited, a patient could withdraw during that wait too.

Nothing is possible while the hospital is cut off. An idle one could post a memo at once, but anyone would see from that when a patient withdrew. [The decision](../2027-01-09-a-memo-on-the-ledger.md) has the numbers for a quicker beat.

## Cost
Where patients can withdraw, a report leaves no sooner than a block after its task began, and so not while the ledger is stopped. There are up to two small entries for each report, and under load about one in two blocks from each hospital. That was not measured in a rush.

## Tests
`coordinator.TestNoReportIsSignedBeforeTheLedgerHasItsTasksMemo` and `e2e.TestAWithdrawalOutlastsTheMachineOnceAScoreOrAStartHasFollowedIt`.
Both passed if a task never waited for its memo. `coordinator.TestATaskAsksForAMemoAsItBeginsWherePatientsCanWithdraw` was seen to fail then.
`enrolment.TestAWithdrawalOutlastsAMachineThatIsLostAtOnce` is expected to fail.
