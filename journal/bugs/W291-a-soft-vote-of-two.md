# W291: an equal soft vote of a logistic regression and one tree is refused a proof

**Status:** open. An honest soft vote of two members with equal weights, such as a logistic regression and one tree, is often refused a proof, and must be given unequal weights.

## How it showed
The fix of [W242](W242-a-huge-score-hides-drift.md) brought it. Some 60 pipelines went through the Python package on seven tables, and were converted on default, fitted and tight scales, before that fix and after it.
Of 1,124 conversions that were proved, 17 are now refused. 16 are a VotingClassifier of a LogisticRegression and a DecisionTreeClassifier on two classes, of 24 such. The other is one of two logistic regressions.
Their integer models had given the library's class to at least 99.5% of the real records. No other forest, bagging, calibration or vote lost its proof.

## Cause
Over most of a wide scale the sigmoid is all but 0 or 1, and so is the tree. Where they disagree, the risk is a hair from one half. The file rounds that to a tie, and the integer model's table stops just short of 0 and 1.
So the refusal is true of the scales: on default ones, seven of eight such files gave another class than their integer models to from 169 to 308 of 1,024 drawn records. Real records seldom lie there, but admission cannot know that.

## Fix
None. The refusal now says to give the members unequal weights. With 2 to 1, 3 to 2 or 2 to 3, all 36 conversions were proved. So were the votes of a regression and a forest, and of all three.
The fix of W242 was not undone, since it stops files that differ with no warning.

## Tests
`quantize.TestASoftVoteOfALogisticRegressionAndATreeIsProved` is marked as expected to fail.

## Cost
Nothing has changed but the advice.

## What was tried and failed
Counting only the rarer class, as for forests, where a margin is made of forests and curves. That left 8 of the 17 refused, since the members disagree both ways, and it gives a hostile file more room.
Excusing such records would admit files that do differ on a quarter of them. A table that reaches 0 and 1 where a float32 does would change the integer model of everything with a sigmoid, and was not tried.

## Attempts to break the fix
There is no fix.
