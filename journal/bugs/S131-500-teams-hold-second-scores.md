# S131: some 500 teams' failing models hold up every other team's second scores

**Status:** open. If some 500 teams of one challenge each have an unproved model that fails at a hospital, no other score there is scored again until the members set some of those second scores aside.

## How it showed
[S121](S121-two-teams-hold-second-scores.md) names it as a cost. The brief has 300 teams, but a challenge admits 10,000, and promise 114 names no number. So it is a bug.
On the rules alone, with every hospital honest and back, 550 teams sent one such model each. Of their second scores 504 began, and another team's sound model never got one. First scores go on.

## Cause
A second score that waits for a claim keeps collecting, since the claim may be a lie. On a panel with 500, none gives its place up any more.

## Fix
None.

## Tests
`ledger.TestOver500TeamsWithFailingModelsHoldUpNoOthersSecondScore`, marked as expected to fail. With exactly 500 teams it passed, since the last eight begin together.

## Cost
None.

## What was tried and failed
All on paper.

- Without the 500, one lying hospital among 2,000 teams has every submission turned away, which was [S4](S4-second-scores.md) and is worse. A higher number only moves the bug.
- Members could leave second scores out of that count. One liar could then make each hold 10,000 pending tallies, whose memory is in no budget ([R101](R101-a-long-queue-outside-the-budget.md)).
- To drop the oldest would let a liar end any second score for good. To drop it and begin it again later would need a second id for it in receipts, the audit and the clients.

## Attempts to break the fix
There is no fix.
