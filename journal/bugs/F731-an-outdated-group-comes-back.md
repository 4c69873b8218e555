# F731: an outdated group goes first again while a team is behind

**Status:** fixed. After a hospital's long outage, a board could put an outdated group first while teams wait for second scores.

**Found by:** an independent test of the fix of [F602](F602-a-board-missed-a-revocation.md), on real nodes.

## How it showed
After F602's steps the board was right. Five latecomers then enrolled, whose nodes did not run yet. For five stall times the old group of 12 was first, without the best model, and `final shortlist` proposed the wrong team.
With noise, and the spare budget used up, that group stayed first with nothing pending.

## Cause
While a team is behind, the ledger names no settled cohort, and nothing remembers the last. The rows then decide, as they always did before [F600](F600-a-board-missed-a-return.md). That lasts until the second scores have come, or for good if the budget has none to spare.

## Fix
The ledger always names the group that goes first, and readers no longer choose one from the rows. It is the first score's cohort, and becomes the standing cohort once that lacks at most 5% of the teams' bests, or fewer than the group that goes first lacks.
`final shortlist` proposes nothing while a score is on its way or a team's best is missing. The migration works out once what earlier readers showed, so no old board changes.

## What was tried and failed
With the 5% alone, three early teams that no spare budget can score again would keep their group first for good, against any number of later teams under 57.
Naming the standing cohort before any score put a group of two teams before one of three, when the first scores all missed one hospital.

## Tests
`ledger.TestABoardKeepsItsSettledCohortWhileTeamsAreBehind` failed before. `TestABoardMovesOnOnceItsFirstGroupLacksMoreTeams` and `TestATeamThatDropsOutLastHoldsUpNoRank` hold the two cases above.
