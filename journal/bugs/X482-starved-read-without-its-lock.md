# X482: a handler read a member's load without its lock

**Status:** fixed.

**Found by:** changes of size under the race detector.

## How it showed
The answer to a client's greeting asked whether the member was starved, while a verifier wrote the same fields. At worst, a team was sent to another member for no reason.

## Fix
It takes the lock.

## Tests
`tallies.TestAnyGoroutineMayAskWhetherAMemberIsStarved` was seen to fail without the fix, under the race detector.
