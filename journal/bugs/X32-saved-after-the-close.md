# X32: one slow clock lets submissions in after the close while f members are away

**Status:** open. If f members are away, others have restarted since, and one member's clock is slow, a challenge goes on taking submissions after its close, for as long as that clock is behind.

## How it showed
The outside check's *wrong-clocks*, with seed 829133, broke D23. One clock of four was 90 s behind, and one member was away. Submissions that were first sent up to 67 s after the close were saved and scored.
*slow-at-the-close* shows it alone.

The guide says that closing times wait only for more than f slow clocks. The threat model excepts a late submission only while the ledger has had no block since the close, and here blocks went on.

## Cause
As in [X31](X31-a-day-behind.md), a member that has restarted takes the slowest clock of the quorum for the agreed time. Its votes carry that, and so does the `clock_ms` of its vouches, which is meant to keep late offers out.

## Fix
None yet. One slow clock and two right ones look just like one right clock and two that are ahead, so the ledger's time must wait. But a member need not vouch for an offer while most of the clocks that it
has heard are past the close. That would cost submissions their turn while most of those that are up run ahead, which the threat model does not assume.

## Tests
`e2e.TestOneSlowClockLetsNoSubmissionInAfterTheClose` is marked, and was seen to fail.

## Cost
None yet.

## What was tried and failed
Nothing has been tried.

## Attempts to break the fix
There is no fix.
