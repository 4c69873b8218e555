# K27: a thief's use of a code shuts the rightful hospital out

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. If a thief uses an invitation code while more than f members lack the rightful request, the rightful hospital is refused and needs a new code.

**Found by:** a review of `3cb015e8`, by reading.

## How it showed
A real client left a request with four real inboxes, and two of those were then emptied. A thief was refused, but those two kept its request. The rightful hospital's next request was refused too. Nobody was admitted.

## Cause
Each member binds a code to the first key that it sees, and a client believes f+1 refusals.

## Why no fix is possible
In the test two members hold each key's request, which is f+1 and so enough to admit either. The rightful hospital must therefore be warned. Both keys have the whole code, and nothing else about either is known. The same state arises if the thief came first, so whatever lets the rightful key through would let that thief through.
Either way some member's code would serve a second key, which promise 523 rules out. The inviter cannot break the tie, since it may be one of those that lacked the request. The refusal says to ask for a new code.
A client that asked all members before it left anything would pass the test, but a thief need not use that client.

A trial had the client go on whenever f+1 members took its request, whatever the others said. The thief was then told that its request had gone through, and nobody was warned, so it was undone.
Members could ask each other before they bind a code, which would help while the holders are up. That takes a new call between them, and was not built.
For the same reason, the thief in the outside check's *joining-by-code* still comes while only one member lacks the request. The marked test has the case of two.

## Tests
Marked as expected to fail: `client.TestAThiefThatComesSecondDoesNotShutTheRightfulHospitalOut`.
