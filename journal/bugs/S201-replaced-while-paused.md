# S201: a member that was paused while it was replaced never stopped

**Status:** fixed in pass 4

**Found by:** an independent test of the operator's tools, on real nodes.

## How it showed
It ran again 30 blocks after the handover. Two minutes later it still called itself whole, and had not told its operator to destroy its key. The guide says that it stops by itself.

## Cause
Its peers drop it 16 blocks after the handover. A running member learnt of handovers only from its own ledger, and asked its peers only at a start.

## Fix
While its ledger stands still, a member asks one peer every 10 s for the handovers. If a quorum has signed one that retires it, it goes on as at a start, and stops once f+1 peers release it.

## Tests
`membership.TestAMemberThatSleptThroughItsReplacementStops`, seen to fail without the fix. The first case was run again, and the member stopped within 20 s.

## Cost
One call every 10 s from each member of a ledger that stands still.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes saw the member stop after about 20 s, and no other member stop wrongly.
Where two of its three peers had also been replaced while it slept, it was still running after 100 s, in 2 of 2 runs, though it stopped at once at a start.

It now links to the roster that it has learnt of. The test has that case, and on real nodes the member stopped after 90 s.

An independent attempt on that ran the case of three replacements once more. The member stopped 30 s after it woke, and the four present members ran on.
