# F100: the winner of a closed challenge with no final could change

**Status:** fixed

**Found by:** a lead from an independent reading of the ledger's rules, and then a test on the rules alone.

## How it showed
After the close, one hospital was switched off while a second score was pending. Every team's best was scored again without it, and that group went first. Five latecomers did the same, and so did a return after a revocation.

## Cause
A board followed its standing cohort for ever.

## Fix
From version 3, a closed challenge has its *result* once every team's best has a score over the standing cohort. What is scored has not changed. But a seal over any later cohort says that it came after the result,
and a board gives those scores no say in which group goes first. So the board and the ledger cannot differ on which group that is.

Two things open a result again, because a fault would otherwise decide the winner: a cohort with more records that takes back a hospital which the result left out (promise 114), and the first score of a submission that was saved in time.

## Cost
A result keeps a hospital that is revoked after it, as a final does. A board still moves if a hospital leaves after the close and before every team's best has been scored with it, since those teams could not otherwise be ranked.

## What was tried and failed
Once a closed challenge had every team's best over one cohort, we stopped those from following. A mixed world then left a team's last model, which was its best, ranked apart. With that mended,
scores that had left a hospital out were still widened, as promise 114 demands. They made a group that had every team and not every best, and the wrong team won ([F80](F80-a-return-after-the-close.md)).

## Tests
Seen to fail without the fix: `ledger.TestTheBoardOfAChallengeThatIsOverFollowsNoHospitalThatLeavesOrJoins` and `TestAResultNeverMoves`.
`TestASubmissionThatIsScoredLongAfterTheCloseStillCounts` and `TestAReturnAfterTheCloseRanksEachTeamByItsBest` hold what must still move.
