# F81: a confirmed choice of finalist was dropped at the close

**Status:** fixed

**Found by:** an independent attempt to break the fix of [G5](G5-a-set-aside-wins-the-final.md), on real nodes.

## How it showed
The members set a submission's second score aside as hostile. `final choose` then confirmed that submission, `final show` gave no warning, and the team had no rank.

## Cause
Only the beginning of the final looked at all of a submission's tallies.

## Fix
The rule on choices asks the same function. So does a submission's status, by which the client, `final show` and the team's page go.

## Cost
In a challenge with a final, a published submission's state proof has up to two more records.

## Tests
`client.TestAModelWhoseSecondScoreWasCalledHostileCannotBeChosen`.
