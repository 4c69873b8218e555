# X56: a member that hides its clock brings in a late choice

**Status:** fixed in pass 2

**Found by:** an attempt to break the fixes of X51 and X53.

## How it showed
An attack on the fixes of [X51](X51-chosen-after-the-close.md) and [X53](X53-a-liars-late-choice.md) found it. Of four members one was away, and one told nobody its clock.
Both of the others had the right time, and yet took a team's choice an hour after the close, and it counted.

## Cause
A member held a choice back only while the close lay between its two bounds. With both past the close, it trusted the block's time to be past it too. But with too few clocks heard its vote carries no time.
By the code, a liar could also state the right time until the prevotes, and a slow one for the precommits.

## Fix
A member holds a choice back from when `clock.Latest` passes the close until the ledger's own time has.

## Tests
`e2e.TestAMemberThatHidesItsClockLetsNoChoiceInAfterTheClose` was seen to fail without the fix.

## Cost
A choice that comes between the close and the next block is told to try again, and is then refused. A member whose clock is up to 5 s ahead holds choices back that much early, which can cost rounds in those seconds.

## What was tried and failed
Nothing.

## Attempts to break the fix
On real nodes, with one of four down and sending unsigned choices, each choice that was ordered before the close counted, the last of them sent 0.9 s before it. One sent 0.6 s before was ordered just after it, and did not count.
Later ones were told to try again for under a second and then refused, and the final was published within three seconds.
