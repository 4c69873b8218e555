# X32: one slow clock lets submissions in after the close while f members are away

**Status:** fixed in pass 2

**Found by:** the outside check.

## How it showed
The outside check's *wrong-clocks*, with seed 829133, broke D23. One clock of four was 90 s behind, and one member was away. Submissions that were first sent up to 67 s after the close were saved and scored.
*slow-at-the-close* shows it alone.

The guide says that closing times wait only for more than f slow clocks. The threat model excepts a late submission only while the ledger has had no block since the close, and here blocks went on.

## Cause
As in [X31](X31-a-day-behind.md), a member that has restarted takes the slowest clock of the quorum for the agreed time. Its votes carry that, and so does the `clock_ms` of its vouches, which is meant to keep late offers out.

## Fix
One slow clock and two right ones look just like one right clock and two that are ahead, so the ledger's time must wait, and nobody may say that the challenge has closed. But nobody need vouch.
`clock.Latest` is the time that all but the f slowest of the clocks heard have reached. While at most f are wrong it lies between two right ones, whoever is away. While a submission's close or expiry lies between the
agreed time and that, a member answers that it cannot tell, and the client tries again. It looks once more as it signs the vouch, since admission can take long.

A peer's reading that falls back still counts at its former value there for 5 s. Otherwise the messages that waited while a machine was paused would turn its time back.

The other uses of the agreed time were read too, which found [X50](X50-timers-stand-still.md), [X51](X51-chosen-after-the-close.md), [X52](X52-quota-by-the-machines-clock.md) and [X53](X53-a-liars-late-choice.md).

## Tests
`e2e.TestOneSlowClockLetsNoSubmissionInAfterTheClose` was seen to fail without the fix, and only its mark is gone. `tallies.TestAnOfferThatMayBeLateGetsNoVouch`,
`clock.TestNoFWrongClocksMoveTheLatestTimeWhoeverIsAway` and `clock.TestReadingsThatHaveWaitedDoNotHoldTheLatestTimeBack` use what the fix added, so they were not run without it.

## Cost
If some member has not been heard since a start, and all but f of the clocks that have been are ahead of a submission's close or expiry, that submission waits until they are set or the member is back.
That takes more than f wrong clocks. A late submission behind a slow clock waits too, and is told of the close only later.

## What was tried and failed
Nothing.

## Attempts to break the fix
An entry's expiry is still judged by the ledger's time alone, as the protocol says, so it comes late when that does. Holding entries back would stop the ledger while most clocks are ahead.
A second reading tried f stated clocks far ahead with one member away: the second bound stays between two right clocks, as its test shows for every mix. A hidden clock lets no submission in, since vouches then carry the own time.

The expiry of entries did hide a bug, which was run and is fixed: [L131](L131-an-expiry-behind-a-slow-clock.md).
