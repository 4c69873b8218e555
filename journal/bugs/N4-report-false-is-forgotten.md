# N4: `report = false` is forgotten

**Status:** fixed

**Found by:** an independent test of a hospital's node.

## How it showed
A hospital wrote the line, on a running or a stopped node. When older settings came back it reported again, with no `report = true`.

## Cause
Only a node's survey noted the line in the data folder, and a survey needs the members.

## Fix
The node notes it whenever it reads its settings, and `enrol`, `check` and `withdraw` do before they ask anything. Under rules 3 the [memo](K2-withdrawal-lost-with-the-machine.md) has it too, so it outlasts the machine.

## Cost
An idle node reads its settings once a second. A line that no node and no command ever read is not kept.

## Tests
`enrolment.TestEveryConsentAndLimitHoldsForEveryKindOfWork`, `enrolment.TestAnIdleNodeKeepsReportFalse`, `enrolment.TestACommandKeepsReportFalseWithoutTheLedger` and `enrolment.TestARestoredMachineReportsNothingUntilItHasEveryWithdrawalAgain`.
