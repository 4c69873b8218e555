# S112: one team's hopeless model ended the wait for every other team's overruns

**Status:** fixed in pass 2

**Found by:** a hostile reading of the ledger's rules.

## How it showed
In a hostile reading of claims, with every hospital honest. One team's model failed everywhere, and stayed claimed. Another team's then overran at one hospital of ten.
It was sealed at once, over five hospitals, and the only cell was split for good. The architecture gives it one stall time, and ten before a split.

## Cause
A hospital has one timer for all its claims, which only a report on the oldest resets. A model that is to blame, or a second score, can stay the oldest for good, so the timer stayed run out at every hospital.

## Fix
A new claim resets the timer if all the hospital's other claims are on such tallies. Those tallies are not waited for again.

## Tests
`ledger.TestAModelThatNoHospitalFinishesDoesNotEndTheWaitForOthers`, seen to fail without the fix.
`TestNewClaimsDoNotHoldAModelThatHasHadItsWait` was seen to fail with the reset alone.

## Cost
A hospital with such a claim open costs a wait for each later claim, as it could before by one report in between.
Claims that are open together still share a timer. So one that comes in the first minute of a hopeless model, or beside another that still waits, has that much less.

## What was tried and failed
On paper, the reset for any model that K hospitals have claimed would let K liars take turns, and hold a score for ever without one in every cell. So that model must have had its wait, and be unproved.

## Attempts to break the fix
60 random worlds had 10 to 20 hospitals, half of them with noise. One team sent hopeless models, and one hospital claimed overruns and failures and reported at random, often just before its stall.
No honest hospital was ever absent. Every score of the other team was sealed, the slowest after 12.3 stall times.

An independent review found no way to hold a score by the reset. By reading, a liar that keeps a second score claimed gains a wait for each later claim, but is still held to the pace.
A model that fails for good at fewer than K hospitals, and leaves no cohort, still keeps their timers run out. A later overrun there then loses its cell without a wait, as the architecture says of open claims, and is scored again.
[S120](S120-one-liar-holds-a-slow-model.md) narrowed the reset, and this fix's tests pass unchanged. The [worlds in which claims stay open](../2027-01-05-rules-again.md#a-fourth-reading) ran with both.

A third reader judged that limit to break no promise. The later overrun still goes without whole cells wherever that leaves a cohort, and stalls nobody, which is promise 102. It is scored again, which is 114.
The architecture promises it no wait of its own: open claims share one, and only a second score or a model that K have yet to finish is excepted. So if no other cohort exists, its cell can be split at once, by the usual rule.
`ledger.TestAnOverrunBesideAClaimThatHasLapsedSplitsNoCellAndIsScoredAgain` plays the case, and passes with no mark.
