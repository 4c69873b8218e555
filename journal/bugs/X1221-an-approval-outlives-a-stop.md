# X1221: an approval did not lapse while the ledger was stopped

**Status:** fixed

**Found by:** the outside check's *stale-requests*, with seed 528108.

## How it showed
One member approved a motion. Two days later all members stopped, for six days. A second member approved just after their return, and the motion passed, against promise 281.

## Cause
The first block after a stop has the time of the stop. An approval that was given in such a block was also dated as early, and lapsed too soon.

## Fix
The lapse of each approval on a ballot is a deadline for the next, as in [H4](H4-a-job-after-the-close.md). An earlier try, `6b11038d`, was taken back because nothing woke the ledger; a member now does. Under rules 3 an approval in such a block is dated by its expiry, and no later than the next block.

## Cost
Two blocks more for such an approval.

## Tests
`e2e.TestAnApprovalLapsesWhileTheLedgerIsStopped`, `replica.TestNoEntryIsJudgedByTheTimeBeforeAnOutage` and `ledger.TestAnApprovalJustAfterAnOutageHasItsWholeWeek`.
