# Y14: the history checker asked for fewer second scores than the rule gives

**Status:** fixed

**Found by:** a comparison of the tests of versions 1 and 2.

## How it showed
With a spare budget for fewer scores than there are teams, promise 114 was not checked at all. But a team's best may spend what is kept back.

## Cause
When the rules began to keep one score for each team, the checker did the same for every submission.

## Fix
If one score is spare, a team must get a second score unless one of its models has been scored over everyone. The checker works out from the tallies which models count: no pair, and only proved ones if the team has any.
It has no formula for figures with noise, so it does not ask which of those is best. The mixed simulation does, since it knows each model's merit, and it now judges boards with noise too where the budget has room.

## Cost
None.

## Tests
`checker.TestATeamsBestMaySpendTheBudgetThatIsKeptBack` failed without the fix, in both of its cases that need it.
