# X51: one slow clock lets a choice of finalist in after the close

**Status:** fixed in pass 2

**Found by:** a reading of the uses of the time.

## How it showed
Reading the uses of the agreed time for [X32](X32-saved-after-the-close.md) found it. In the same state, a team's choice counted an hour after the close.

## Cause
A choice has no vouches. The ledger judges it by its own time, which was waiting for the slow clock.

## Fix
A member takes no choice while its close lies between the agreed time and `clock.Latest`: see `Replica.InTime`. [X53](X53-a-liars-late-choice.md) does the same for blocks.

## Tests
`e2e.TestOneSlowClockLetsNoChoiceInAfterTheClose` was seen to fail without the fix.

## Cost
As for [X32](X32-saved-after-the-close.md).

## What was tried and failed
Nothing.

## Attempts to break the fix
Its author sent the choice as a member would, which found [X53](X53-a-liars-late-choice.md).
A run with a member that hides its clock broke it, which is [X56](X56-a-hidden-clock.md).
