# S131: some 500 teams' failing models hold up every other team's second scores

**Status:** fixed in version 2

**Found by:** the work on the fix of S121.

## How it showed
[S121](S121-two-teams-hold-second-scores.md) names it as a cost. The requirements have 300 teams, but a challenge admits 10,000, and promise 114 names no number. So it is a bug.
On the rules alone, with every hospital honest and back, 550 teams sent one such model each. Of their second scores 504 began, and another team's sound model never got one. First scores go on.

## Cause
A second score that waits for a claim keeps collecting, since the claim may be a lie. On a panel with 500, none gives its place up any more.

## Fix
Beyond 500, the oldest that has given its place up is dropped. Second scores have [a chain of ids](../2027-01-08-a-board-that-stays-whole.md), so that is not for good:
it is begun again when the standing cohort next changes, as it does if a hospital that lied is revoked.

## Tests
`ledger.TestOver500TeamsWithFailingModelsHoldUpNoOthersSecondScore` has lost its mark, and is otherwise unchanged.

## Cost
A hospital that would have finished such a model after all cannot, until then.

## What was tried and failed
In pass 3 the limit of 500 was taken out, on the rules alone. This bug's test then passed. But with 10,000 teams and ten hospitals, one hospital that claimed every second score made each block slower:
13 ms of processor time with 500 collecting, 33 with 2,000 and 87 with 5,000, each timed once. While anything is queued, every block goes through all that collect. Members would also review the queue
that much less often, and would have to leave second scores out of their 2,000. One liar would then slow all first scores, which is worse than this bug, so the limit stays.

A reserve of 100 more places, only for teams with no second score collecting, was tried too, and not kept. This bug's test passed with it, and failed as before with 650 teams, behind 600 second scores.
A model's failure shows only once its second score has begun, so the next hostile team looks like a sound one, and takes the reserve. That only moves the number.

The rest was on paper.

- Without the 500, one lying hospital among 2,000 teams has every submission turned away, which was [S4](S4-second-scores.md) and is worse. A higher number only moves the bug.
- Members could leave second scores out of that count. One liar could then make each hold 10,000 pending tallies, whose memory is in no budget ([R101](R101-a-long-queue-outside-the-budget.md)).
- To let only proved models past the 500 would put every other team in a queue of its own, which each block reads too.
- To drop the oldest would let a liar end any second score for good. To drop it and begin it again later would need a second id for it in receipts, the audit and the clients.

## Attempts to break the fix
None yet.
