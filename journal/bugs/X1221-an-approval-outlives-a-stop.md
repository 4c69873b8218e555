# X1221: an approval does not lapse while the ledger is stopped

**Status:** open. It takes as many approvals as ever, but one of them can be over a week old.

**Found by:** the outside check's *stale-requests*, with seed 528108.

## How it showed
One member approved a motion. Two days later all members stopped, for six days. A second member approved just after their return, and the motion passed, against promise 281.

## Cause
An approval lapses by its block's time, and a block has the time at which the one before it was decided. So the first block after a stop has the time of the stop: block 37 said 4 January, and block 38, a moment later, 10 January.
An approval that is given in such a block is dated as early, and lapses too soon.

Only that one block is affected. A running ledger makes a block every five minutes, which bounds the error there.

## Options
Members already hold an entry's expiry, and a choice for a final, against their own clocks. `6b11038d` likewise kept out an approval that would add to a lapsed one, and was taken back.
With it the marked test took over five minutes. We infer that nothing made a block until the idle ledger's next, so an operator's command would time out meanwhile. A fix must also wake the ledger.

## Tests
`e2e.TestAnApprovalLapsesWhileTheLedgerIsStopped` is marked. It is a race, so *stale-requests* fails only now and then.
