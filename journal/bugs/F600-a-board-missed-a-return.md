# F600: a board did not follow a hospital's return, and the wrong team won

**Status:** fixed

**Found by:** an independent test of the core, on real nodes.

## How it showed
One of 12 hospitals was gone, and the board moved to a cohort of 7, on which another team led. Only a comparison had been sent meanwhile. The hospital returned, and the 7 stayed first, through the close.

## Cause
A board inferred the standing cohort from the dates of its rows. Every team's best had a score over the 12 already, so no row followed that it would count. [F602](F602-a-board-missed-a-revocation.md) is the same from the other side.

## Fix
A challenge's state proof has its standing cohort. `View.SettledCohort` gives the result, or else that cohort once no team is behind, and `Board.Settled` puts its group first. Clients, pages and the members' rankings all do so.
While teams are behind, the rows decide as before, which leaves [F731](F731-an-outdated-group-comes-back.md). A board also no longer waits for a team that drops out after the others' rows.

Counting the rows of pairs, or marking each seal that is over the standing cohort, would not do: in some cases no row follows at all.

## Cost
It holds from rules 3, and changes no state. A board with no score of version 3 keeps its order, since its winner may have been announced.
A challenge's proof has one more record, which lists the teams that are behind. Where rows and ledger disagree, each read ranks the board once more, except for pages, which keep it. That was not timed.

## Tests
`ledger.TestABoardFollowsAReturnAfterWhichNothingIsScored` and `TestATeamThatDropsOutLastHoldsUpNoRank` were seen to fail without the fix. `TestABoardGoesBackToNoCohortThatLacksATeamsBest` has the other side.
The helpers by which the ledger's tests and the mixed simulation rank a board now call `Settled`, as the product does.

## Other leads of that test
- **Latecomers may reopen a closed result.** Not reproduced. In 40 drawn runs, one or two of 10 to 17 hospitals were away at the close, five to seven joined, and one that was away was revoked. No first group moved.
- **A team that drops out last holds a closed board.** That is fixed here. It was run after the close too, with a set-aside and with a revocation.
- **A job recruits a hospital that has retired its challenge.** It does, and waits if it needs that one, as for any that is away. The round's status names the hospital and its setting, and the team can stop the job.
- **After a day's skips, `train stop` fails.** After 1,703 skips a client could not void an earlier job, which that command does only if it is given no id. With the id it stopped the job, and the error now says to give it. The rest is the cost of [H2](H2-a-refused-job-runs.md).
