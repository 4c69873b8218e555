# F301: a job that timed out starts after `train stop` has succeeded

**Status:** fixed

**Found by:** an independent check of clients' records.

## How it showed
`train` reached one member as that was cut off, and timed out. `train stop` then succeeded, on the team's earlier job. The member came back, and the new job spent ε = 1 at every hospital.

## Cause
Without an id, the command read which job was the latest, found it ended, and signed nothing. So the number of the request that had timed out stayed good.

## Fix
The command uses that number up before it looks for the latest job. That costs one block.

Two like cases were reported, and are left as they are: a choice that timed out, before a confirmed submission, and a draft that timed out, before an older submission is sent again.
Each ends as it would have if the first request had been confirmed at once, since a choice outranks a later submission and sending one again changes nothing.

## Tests
The case "a job" of `client.TestARequestThatTimedOutUndoesNoLaterOne`.
