# P2101: one hospital could keep the leader out of a result

**Status:** fixed

**Found by:** an independent test of epochs.

## How it showed
A hospital of 20 was away for the last minute, so that 20 scores were partial. From the close it answered for every model but the leader's. The result lacked that model.

## Cause
From the close, partial scores could take the whole fund. When the hospital was found gone, nothing was left to carry the teams to a base without it.
A closed board could also move to a base with 95% of the teams, and have its result there, though the old one had them all.

## Fix
While a second score is open, partial ones leave one score for each team. A board that could give the result moves only for all the teams, or for more than it has.

## Tests
`ledger.TestAHospitalCannotKeepTheLeaderOutOfAResult` and `ledger.TestAClosedBoardLeavesNoTeamBehind`.
