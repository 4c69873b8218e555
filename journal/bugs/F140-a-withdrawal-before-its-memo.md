# F140: a withdrawal is lost if the machine is lost before the next memo

**Status:** open. A withdrawal is forgotten if the hospital's machine is lost before the ledger has its next memo, which takes seconds while it reports, ten minutes when idle, and any time while it is stopped, cut off or under rules 2, so back up the list after each one.

**Found by:** the design of the fix of [K2](K2-withdrawal-lost-with-the-machine.md).

## How it showed
A patient withdraws, and the machine is restored from an older backup before the node has posted a memo.

## Cause
Nothing outside the machine knows of the withdrawal until then. No report waits for its memo, so under load a score can leave the patient out some seconds before the ledger has that.

## Fix
None is possible while the hospital is cut off. Otherwise a memo could be posted at once, but anyone would see from that when a patient withdrew. [The decision](../2027-01-09-a-memo-on-the-ledger.md) has the numbers for a quicker beat.

## Tests
`enrolment.TestAWithdrawalOutlastsAMachineThatIsLostAtOnce` is expected to fail.
