# R121: fetches that were slow to end held up sums that needed no peer

**Status:** fixed in pass 2

**Found by:** an independent attempt to break the fix of R110.

## How it showed
An attempt to break the fix of [R110](R110-a-fetch-keeps-the-room-for-sums.md) found it. In a test of one member's worker, 19 tallies lacked 95 reports whose fetches never ended.
The member then made no share of another tally, though all of that one's reports were on its disk, as they are after a restart or once a total has given way.
A real fetch ends after 10 s, so this would be a delay, over and over, and no hang. It was not run against a process.

## Cause
Fetches and checks of sealed reports shared 64 slots, and a sum waited for those even to look at its own disk. It waited for them again in the room, which was so kept for other tallies' peers after all.

## Fix
A report that is on the disk waits for no fetch. Fetches take at most 48 of the slots, and queue for those apart, so checks always have the rest.

## Tests
`tallies.TestFetchesThatFillTheirSlotsHoldUpNoSumFromTheDisk` was seen to fail without the fix. R110's test now shares its setup with it, and is otherwise unchanged.

## Cost
A member that is behind fetches 48 reports at once, where it fetched 64. That was not timed.

## What was tried and failed
Nothing.

## Attempts to break the fix
Only its author's, by reading. The two kinds of slot are always taken in one order, and no fetch waits for the room. A tally that does lack a report still waits behind 48 that nobody gives.

A second reading found nothing. No holder of a slot waits for a second of the same kind, and each is given back if the wait for the other ends. A report that reaches the disk while its fetch waits is read from there, and its pack does not store it twice.
The test passed three times with `-race`.
