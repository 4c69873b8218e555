# K27: a thief's use of a code shuts the rightful hospital out

**Status:** open. If a thief uses an invitation code while more than f members lack the rightful request, the rightful hospital is refused and needs a new code.

**Found by:** a review of `3cb015e8`, by reading.

## How it showed
A real client left a request with four real inboxes, and two of those were then emptied. A thief was refused, but those two kept its request. The rightful hospital's next request was refused too. Nobody was admitted.

## Cause
Each member binds a code to the first key that it sees, and a client believes f+1 refusals. No fix has been tried.

## Tests
Marked as expected to fail: `client.TestAThiefThatComesSecondDoesNotShutTheRightfulHospitalOut`.
