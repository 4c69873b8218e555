# X31: one clock on an earlier day stops all submissions while f members are away

**Status:** open. If f members are away and one member's clock is on an earlier day, a member that restarts refuses every submission until one of the absent is back or that clock is set.

## How it showed
The outside check's *wrong-clocks-of-7*, with seed 1, broke B8 and D59: nothing was saved for three minutes with a quorum up. The first 35 s of that were [X30](X30-asleep-until-the-founding.md).
*a-day-behind* then showed it alone, with the same seed.

## Cause
`clock.Agreed` is the time that a quorum's clocks have reached. A member that has restarted has no reading of the absent members, so with just a quorum up that is the slowest clock of all. It sets its own right one
aside, and `CheckOffer` refuses each submission as dated for another day. The ledger's time is already in today, so one for yesterday is refused too.

It has a second form, with any slow clock. In *wrong-clocks* with seed 1, a submission that was sent just as three members started waited 46 s for the fourth, while later ones were saved. That cause is read from the code.
Until a member has heard a quorum it vouches with its own time, which was right. The ledger's time then stood still for the slow clock, so `settleOffers` found those vouches too far ahead. A member cannot vouch again
for an offer that lists it, and the offer then ages by only 50 ms a block.

## Fix
None yet. The ledger's time never goes back, so a member need never take the day for earlier than the ledger's. For the second form, it could vouch for no offer until it knows the agreed time.

## Tests
`e2e.TestOneClockThatIsADayBehindStopsNoSubmissionWhileAQuorumIsUp` is marked, and was seen to fail. The second form has no test of its own.

## Cost
None yet.

## What was tried and failed
Nothing has failed. In a trial the test passed once `CheckOffer` raised its time to that of the last block.

## Attempts to break the fix
There is no fix.
