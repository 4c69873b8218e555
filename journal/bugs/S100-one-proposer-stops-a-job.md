# S100: one lying member could stop a job that every member had room for

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of S91.

## How it showed
In an attempt on [S91](S91-a-job-waits-for-ever.md), whose fix caused it. For five minutes only one member's blocks got through, and it left the vouches out of them.
The job was stopped for good, took one of its team's five for the day, and said that too few members had room for it.

## Cause
The wait counted time alone. Promise 37 is that timers run across f+1 proposers, so that one of them was honest and would have held what is waited for.

## Fix
The wait uses the same timer as a silence or a stall. A handover takes the member that leaves out of its count.

## Tests
`ledger.TestOneProposerCannotStopAJobByLeavingItsVouchesOut`, seen to fail without the fix.

## Cost
`Job` has one more field, and such a job stops f blocks later.

## What was tried and failed
Nothing.

## Attempts to break the fix
None succeeded. Its test was seen to fail again with the earlier rule. By running, on the rules alone: all four members proposed until just before the limit, and then came 3,000 blocks from one liar and from proposers that are no members,
while the time stood still and leapt by turns. The job still waited, the next honest block stopped it, and its budget came back.
By reading, a block's vouches count before its timers, a member that has left can neither stay in the count nor enter it, and the wait changes the state in each block, so the ledger runs until it ends. No handover was run.

A later attempt ran one. A liar alone proposed past the limit and the block of its own handover, and then it and its lying successor took turns. The job waited until an honest block.
That is now `ledger.TestARetiredLiarAndItsSuccessorCannotStopAJob`, which fails if the handover leaves the count alone.
