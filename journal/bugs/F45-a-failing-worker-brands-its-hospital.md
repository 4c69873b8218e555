# F45: a worker's failing disk brands its hospital a liar

**Status:** fixed

**Found by:** an independent test of disks.

## How it showed
A worker committed to results from a damaged copy. The node then committed to the true ones, and the ledger recorded two commitments as a lie.

## Cause
As in [F40](F40-a-damaged-copy-publishes-a-wrong-score.md). The first fix checked the copy only after the proof, when the commitment had left.

## Fix
The copy is checked before the commitment leaves too.

## Tests
`worker.TestNothingThatFollowsFromADamagedCopyLeaves`.
