# L170: a member that started again within its process could stay unlinked for nearly two minutes

**Status:** fixed in pass 3

**Found by:** a hostile reading of consensus.

## How it showed
In random trials on real nodes of four, which were stopped and started again in one process, often several times a second. In 16 of 120, some member had no further block 75 s after the faults had ended.
In all but one, two members disagreed about being linked. When it was run again with each link listed, a member held links on which no byte had ever come.

A member starts again in that way when it is far behind, or learns of new members while it rebuilds. It must be dialling at that moment, and the ledger waits only if it needs that member and no other link is left.
No whole member was seen to do so. A process that exits was never affected.

## Cause
CometBFT finishes a handshake after it has stopped, and then neither uses that connection nor closes it. The peer takes it for a link, and refuses a second from the same member until a ping has gone unanswered, after 105 s.
Our own check for a dead link does not apply, since the member is heard over the mesh.

## Fix
A node that is stopping refuses each new peer, which CometBFT then closes (`app.Query`).

## Tests
`consensus.TestANodeThatStopsWhileItDialsLeavesNoLinkOpen` was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author's reading, a connection can still be left if it has passed that check and the node stops within the next few instructions.
The same trials were run again with the fix: see [the search](../2027-01-05-load-and-faults.md#pass-3-consensus-and-recovery).

A second reading of CometBFT's transport and switch found only that same gap. The mark belongs to one node and is never cleared, so it cannot refuse the links of the next, and it adds no wait to a stop.
The test passed eight times of eight with the race detector on two busy cores.
