# F140: a withdrawal is lost if the machine is lost before the next memo

**Status:** fixed.

**Found by:** the design of the fix of [K2](K2-withdrawal-lost-with-the-machine.md).

## How it showed
A patient withdraws, and the machine is restored from an older backup before the node has posted a memo.

## Cause
Nothing outside the machine knows of the withdrawal until then. No report waited for a memo, and under load there was one in 5 s, so a score could leave the patient out before the ledger had that.

## Fix
The withdrawal is in force at once, and its command succeeds only once one of the node's routine memos has it. Until then it says "not yet saved", and fails.
[The decision](../2027-01-10-a-withdrawal-waits-for-its-memo.md) has the options.

## Cost
The command takes up to a minute and a half at an idle node, and fails at one that is stopped or cut off.

## Tests
`e2e.TestAWithdrawalThatHasSucceededOutlastsTheMachine` and `enrolment.TestAWithdrawalSucceedsOnlyOnceTheLedgersMemoHasItsPatients`.
