# L131: one slow clock let a request count hours after it had expired

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of X32.

## How it showed
[X32](X32-saved-after-the-close.md) had left an entry's expiry to the ledger's time. Four real members were down for two hours, and came back with one away and one clock two hours slow.
Two invitations that had been signed for ten minutes before that both counted. One was posted with no key, and a member passed on the other. Approvals and training jobs expire by the same rule.

That breaks promise 281, and the threat model says that f slow clocks cannot extend a deadline, whoever is away.

## Cause
The ledger's time stays late until that clock is set or the absent member is back: see [X50](X50-timers-stand-still.md). Only submissions and choices of finalist were held against `clock.Latest`.

## Fix
`Replica.InTime` also holds back an entry whose expiry lies between the ledger's time and `clock.Latest`. A member does not take it. It proposes one that it has taken for 30 s more, and prevotes for one for a minute more.
With one limit for all three, a stream of entries that are about to expire could have every proposal refused, and empty each mempool at every turn. A block that an honest member has passed still passes, as in [X55](X55-locked-before-the-close.md).

X32 feared that this would stop the ledger while most clocks are ahead. But vouches, deals and ticks have no expiry.

## Tests
`e2e.TestOneSlowClockBringsBackNoRequestThatHasExpired` was seen to fail without the fix. `replica.TestAnEntryIsHeldBackOnlyWhileTheLedgerHasNotSeenItExpire` and `consensus.TestAnEntryThatExpiresOnItsWaySpoilsNoProposal` use what the fix added.

Tests that changed: two stand-ins for `InTime` in package `consensus` take its new argument, and ignore it.

## Cost
While the ledger's time is late, a liar can bring a request back up to a minute after its expiry. If some member has not been heard since a start, and all but f of the clocks that have been are over ten minutes ahead,
people's requests wait as submissions do. The outer fields of each entry are stepped through up to three times more.

## What was tried and failed
Nothing.

## Attempts to break the fix
Only by its author so far, by reading. The ledger takes only the one encoding of an entry, so it finds no other expiry than the member does.

A hostile reading found no halt and no lost request. Holding an entry back is a choice of vote, and no rule of the ledger, so states cannot differ by it. A block that is locked before an expiry passes after it, as after a close.
Three real members of four then ran for 80 s each with one clock two hours slow, two hours fast, and five minutes slow behind a late ledger. The fourth's key sent each of them over 100 entries a second, which expired between
70 s before and 10 s after they were sent. All 178 honest invitations counted, the slowest in 1.0 s.

The reading found two more costs, which were not run. While the ledger's time is over ten minutes late, a request from a machine whose own clock is that slow too looks just like an expired one, and waits until a clock is set. The guide now says so.
And a call with no time limit, whose request expires during the outage, waits until the ledger's time has passed that expiry before it signs a later one. Calling again ends that at once. Hospitals call again after 20 s, and commands give up after a minute unless told otherwise.
