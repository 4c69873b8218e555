# K1: a choice that had timed out overrode a later, confirmed one

**Status:** fixed

**Found by:** a reading of the journal's leads, and then a test on real nodes.

## How it showed
A team had chosen submission 1. `final choose 2` timed out on a slow line, and `final choose 1` was confirmed. The delayed entry then arrived, and the final scored submission 2.

## Cause
The client sent nothing if the ledger held the choice already, so the earlier entry still bore the next revision. An approval after a withdrawal that had timed out, and a policy, had the same flaw.

## Fix
A client confirms nothing that another request could undo until it has used up the next of that subject's [sequence numbers](../2027-01-09-sequence-numbers.md). Under rules 2, a repeated choice takes the next revision instead.

## Cost
A repeated choice, approval or policy takes a block.

## Tests
`client.TestARequestThatTimedOutUndoesNoLaterOne`.
