# F140: a withdrawal is lost if the machine is lost before the next memo

**Status:** open. A withdrawal is forgotten if the hospital's machine is lost before its node has next reported, or has been in touch with the members for ten minutes, so back up the list after each one.

**Found by:** the design of the fix of [K2](K2-withdrawal-lost-with-the-machine.md).

## How it showed
A patient withdraws, and the machine is restored from an older backup before the node has posted a memo.

## Cause
Nothing outside the machine knows of the withdrawal until then.

## Fix
None is possible while the hospital is cut off. Otherwise a memo could be posted at once, but anyone would see from that when a patient withdrew. [The decision](../2027-01-09-a-memo-on-the-ledger.md) has the numbers for a quicker beat.

## Tests
`enrolment.TestAWithdrawalOutlastsAMachineThatIsLostAtOnce` is expected to fail.
