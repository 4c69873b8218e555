# S150: a few teams could shut all others out of a challenge with many hospitals

**Status:** fixed in pass 3

**Found by:** a hostile reading of the fix of R101.

## How it showed
A hostile reading of [R101](R101-a-long-queue-outside-the-budget.md)'s shorter queue found it. With 988 hospitals, 13 teams sent one day's quota, and five hospitals claimed an overrun on each model.
A team with nothing in the queue was then told to try again, and would have been until the members set those models aside. Four teams could do it in four days. Promise 39 says that a flood starves nobody.

## Cause
A model that K hospitals never finish collects for good, and counted towards the 253 first scores that such a panel may have.

## Fix
A score on which five hospitals have an open claim counts against its own team and towards the 2,000, and no longer towards the panel's 250,000 reports. Fewer hospitals cannot lift that bound.

## Tests
`tallies.TestAFewTeamsModelsThatNeverFinishShutNoOtherOutOfAWidePanel` was seen to fail without the fix. It runs on the rules and one member's view of them, and not on processes.

## Cost
The notes on such scores are bounded only by 63 for each team and 2,000 in all, which R101 now says. Until the hospitals have claimed, they count as before.
To fill the 2,000 takes 100 teams one day, as it always did, or 32 teams four.

## What was tried and failed
Keeping the last places for teams with nothing in the queue was thought through. A team can send its 20 before a review has seen the first, so four more teams would have filled those.

## Attempts to break the fix
An independent review found that fewer than five open claims can do the same: see [S160](S160-one-open-claim-fills-a-wide-queue.md). The rest was by reading, and found nothing.

- Both refusals say to try again, come before any quota is taken, and pass over a submission that is saved or that a peer has relayed.
- Each review counts afresh from the agenda, and remembers only a tally's panel and team, which never change. So a revocation, a dropped tally or a restart leaves no count behind.
  Second scores and training count for nobody, and a finalist only on the final's panel.
- Members at the same height give the same verdict on the reports and on a team. The 2,000 are counted less often, so they can differ there for a while. No verdict enters the ledger.
