# R40: a caller who stops reading could lock a member's budget for good

**Status:** fixed in pass 1

**Found by:** an independent attempt to break the fix of R26.

## How it showed
An attempt to break R26's fix found it by reading. A caller stops reading, its request runs out of time, and the member closes the connection. If that request
is evicted at the same moment, the member takes no further connection or call until it is restarted. A stranger can arrange both, and try as often as it likes.

## Cause
An eviction holds the budget's lock, and took the request's. Closing the connection holds the request's lock, and since R26 takes the budget's, to give the connection's memory back.

## Fix
Only the first abort of a request takes its lock, and nothing that waits can hold it before then. The other callbacks of evictions were read, and take no lock that is held while the budget's is awaited.

## Tests
`api.TestEvictingARequestWhoseConnectionIsBeingClosedDoesNotLockTheCapacity` forces that order, and failed without the fix. The race was not run against a member's process.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
Its test passed under the race detector. A reading of each place that takes the request's lock found none that waits with it before the first abort.

In pass 2 the locks were read again, with the new ones for hospitals' connections. The floods of [R26](R26-bounds-do-not-add-up.md) then evicted calls and connections from a member's process for minutes, and it went on serving. They did not aim at this race.
