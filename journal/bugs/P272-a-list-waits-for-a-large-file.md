# P272: a new list of approved teams did not reach the ledger while the node read a large file

**Status:** fixed in pass 4

**Found by:** an independent attempt to break the fix of P263, on real nodes.

## How it showed
An operator listed 1.5 million records for one challenge, and then required approval in another. An unlisted team joined that one 3 s later, in 3 of 3 runs. It stays for good. That breaks D62.

## Cause
One goroutine read the records, enrolled them, and only then posted the policies.

## Fix
A list that the operator changes is posted at once, beside that work, if its test set is enrolled. Work that began under older settings does not post the older list over it.
Lifting a requirement, and the settings of a node's start, go the old way.

## Tests
`e2e.TestANewListOfTeamsDoesNotWaitForALargeFile`, seen to fail without each of the two parts. The first case was run again on real nodes, and the team was refused.

## Cost
A changed list costs two more queries, and may cost one more survey.

## What was tried and failed
The test first used one pipe as the large file, and passed without the fix: the node gives up a pipe as soon as it has opened it.

## Attempts to break the fix
By its author, by reading. A node that cannot reach the members still cannot post its list: see [S220](S220-a-list-that-cannot-be-posted.md).

An independent attempt on real nodes changed lists during a large file and during outages, and an unlisted team was refused 216 times of 216. Two nodes under the race detector had no race.
A first list still waits for a survey of the other files: beside 3 million records, a team joined 1.5 s after the enrolment in 6 of 6 runs. And with its key's bytes for the day spent, a node sent its refused list again with no pause, at over 2 MB/s, in 2 of 2.
