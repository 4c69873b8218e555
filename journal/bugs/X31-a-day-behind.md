# X31: one clock on an earlier day stops all submissions while f members are away

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. While the ledger's time waits for a slow clock, a liar can have a request count up to a minute after its expiry.

**Found by:** the outside check.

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
A member never takes the time for earlier than the ledger's: see `Replica.Present`. The ledger's time also runs on meanwhile, which is [X50](X50-timers-stand-still.md).
That also ends the second form's wait for the absent member: the ledger's time reaches those vouches, or after 20 s the offer is dropped and vouched for anew. This is read from the code, and *wrong-clocks* held with seed 1.

## Tests
`e2e.TestOneClockThatIsADayBehindStopsNoSubmissionWhileAQuorumIsUp` was seen to fail without the fix, and only its mark is gone. The scenarios were run again unchanged, and are in
[the outside check's record](../2027-01-05-outside-check.md).

Tests that changed: `e2e.TestWrongClocksNeitherStopScoresNorMoveTheirTimes` started members that were running, which does nothing. It now stops them first. In `checker/testdata/bugs.toml`, one planted bug
follows the new argument of `addOffer`.

## Cost
A submission that is sent just as members start beside a slow clock can still wait some 20 s. The day's new quota still waits with the ledger's time.

## What was tried and failed
The second form has no test of its own. One that submitted while only two members were up was saved within seconds, so it cannot have met the early vouches, and was not kept.

## Attempts to break the fix
A submission was sent as three of four members started, one of them 90 s or a day behind, or two days ahead. Each was saved within 3 s, so none met the second form, which still has no test.
Both changed tests were read against their earlier text. One is stricter, and the planted bug is the same.

The second form now has one: `e2e.TestASubmissionThatCameBeforeASlowClockWasHeardIsSaved` hides the slow clock until all three members have vouched by their own. It hides no bug. On busy cores the submission was saved 34 s after that clock was heard,
since a block adds at most 0.5 s to an offer's age. The test was not run without the fix.

## What is still open
The fault in the title is fixed. The waits under Cost remain, and break no promise, since a fault may cost time.

The minute comes from the fix of [L131](L131-an-expiry-behind-a-slow-clock.md), and breaks promise 281. With the ledger's time an hour late, a member voted for a request that had expired 50 s before, and not for one that had two minutes before.
With no such grace, a stream of entries that are about to expire could have every honest proposal refused, so it was left.
`consensus.TestNoMemberVotesForARequestThatHasExpiredBehindASlowClock` shows it, and is marked as expected to fail.
