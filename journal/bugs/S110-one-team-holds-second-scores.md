# S110: one team could hold up every other team's second scores

**Status:** fixed in pass 2

**Found by:** a hostile reading of the ledger's rules.

## How it showed
In a hostile reading of claims, on the rules alone, with every hospital honest. One team had ten unproved models that fail at one hospital, and all were first scored while that was away.
Eight of their second scores began, and could never be sealed. None of another team's six was ever scored again, so those stayed ranked apart, against promise 114.

## Cause
At most eight second scores collect on a panel, whatever they wait for ([S4](S4-second-scores.md)). That was argued for a hospital, which could as well withhold all. But a team can bring about the same.

## Fix
One team's unproved models take at most seven of the eight places. When its next one's turn comes, that moves to a queue of the team's own, and others go ahead. The team's queue goes first once it has a place again.
A proved model cannot be built to fail at a hospital, so it is not held to this.

## Tests
`ledger.TestOneTeamsFailingModelsDoNotHoldUpOtherTeamsSecondScores`, seen to fail without the fix.

## Cost
`RescoreQueue` has one more field. Beside such a team, the others' second scores are made one at a time.
Eight that a hospital never finishes still stop the panel's, as in S4, until the members set them aside. That then took two teams' models, until [S121](S121-two-teams-hold-second-scores.md), or the hospital itself.

## What was tried and failed
- Half of the places for one team was too few for `audit.TestSecondScoresSpendOnlyWhatIsSpare`, which is unchanged.
- Dropping a second score that stays claimed was not built. A lying hospital could then end any second score for good, where now it only holds it until it is revoked.
- Nor was going by the claims on the first score. A model that is sent during the hospital's outage has none.

## Attempts to break the fix
By running: the team's models keep their place in the queue, and all are scored again once they work. Members can set a second score aside.
By reading: a team's queue that has a place uses all the room before the common one does, so such queues cannot pile up, and one that has none changes no state.

An independent review broke it with two teams: see [S121](S121-two-teams-hold-second-scores.md). By reading, a move between queues changes the state, so the ledger runs on until none is due, and each submission is in one queue.
The queues are in the state, and no order comes from a map. The [worlds in which claims stay open](../2027-01-05-rules-again.md#a-fourth-reading) ran with both fixes.
