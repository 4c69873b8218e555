# W291: an equal soft vote of a logistic regression and one tree is refused a proof

**Status:** fixed. No model is refused a proof for its rounding.

**Found by:** a hostile reading of the fix of W242.

## How it showed
The fix of [W242](W242-a-huge-score-hides-drift.md) brought it. Some 60 pipelines went through the Python package on seven tables, and were converted on default, fitted and tight scales, before that fix and after it.
Of 1,124 conversions that were proved, 17 are now refused. 16 are a VotingClassifier of a LogisticRegression and a DecisionTreeClassifier on two classes, of 24 such. The other is one of two logistic regressions.
Their integer models had given the library's class to at least 99.5% of the real records. No other forest, bagging, calibration or vote lost its proof.

## Cause
Over most of a wide scale the sigmoid is all but 0 or 1, and so is the tree. Where they disagree, the risk is a hair from one half. The file rounds that to a tie, and the integer model's table stops just short of 0 and 1.
So the refusal is true of the scales: on default ones, seven of eight such files gave another class than their integer models to from 169 to 308 of 1,024 drawn records. Real records seldom lie there, but admission cannot know that.

## Fix
None. The one that follows was built in pass 3, and undone: see the last section. With it, the Python package gave trees, forests and bagged trees 1/512 more weight in a soft vote with other models, on two classes. A curve is never quite as sure as a tree,
so the library decides such records in the same way, and the margin was wider than the drift. Admission is unchanged.

25 kinds of vote were trained on six tables, and converted on default, fitted and tight scales. Of those 450 conversions, 93 were refused, and with it 2 were: both are votes of two logistic regressions.
None lost its proof. Each of those that the package changes gives the library's class to over 99.6% of the real records, and its file's to all but at most 4 of 1,024 drawn ones.

For a file that is exported by hand, the refusal says to give the members unequal weights. With 2 to 1, 3 to 2 or 2 to 3, all 36 conversions were proved. So were the votes of a regression and a forest, and of all three.
The fix of W242 was not undone, since it stops files that differ with no warning.

## Tests
`quantize.TestASoftVoteOfALogisticRegressionAndATreeIsProved`, whose file is written by hand, is marked as expected to fail.
So is `test_a_soft_vote_with_equal_weights_is_proved`, in `python/tests/test_tables.py`, for each of its three votes. It had no mark while the fix stood.

## Cost
None now. The fix moved such a vote's risks by up to 0.0005.

## What was tried and failed
Counting only the rarer class, as for forests, where a margin is made of forests and curves. That left 8 of the 17 refused, since the members disagree both ways, and it gives a hostile file more room.
Excusing such records would admit files that do differ on a quarter of them. 
A table that reaches 0 and 1 at logits of ±18, about where a float32 does, left 29 of the 93 refused, and two of the files that it admitted differed from their integer models on over 16 of 1,024 drawn records.
It turns these records into ties, which are excused without being checked ([W242](W242-a-huge-score-hides-drift.md)), and it would change the integer model of everything with a sigmoid. It was not kept.

Shifting weight between two curves helps only if it goes to the surer one, which the package cannot tell. Taking it from the first had four votes of a regression and XGBoost refused, which had been proved.

## Attempts to break the fix
Its author's. Through a real client on breast cancer, 14 votes were checked before and after, with weights of 0 and of 10 to 1, a nested vote, AdaBoost and bagged regressions. Three more are proved, and none fewer.
Three of the 14 are stopped, as they were, by the package's own check: their regressions are so sure that 32 bits lose the library's classes or order.

A hostile reading found votes that the fix refused, since their ties are real ([W340](W340-a-weight-that-broke-true-ties.md)). It then applied only beside a known curve, and where proofs are required.
In the other votes that it tried, on records held out from flchain, AUROC was within 0.0005 of the library's, and the Brier score within 0.0002.

## Why the fix was undone
A second hostile reading sent soft votes on seven real tables through a real client, with and without the fix and its two repairs, [W340](W340-a-weight-that-broke-true-ties.md) and [W343](W343-a-weight-that-ranked-ties.md).
Seven votes that had been scored within their limits were now stopped: five by W343's check, and two for their Brier score ([W400](W400-a-moved-heap-had-another-risk.md)).
One that had been refused a proof, a tree beside XGBoost with a learning rate of 1 on SUPPORT, was now accepted, with its AUROC 0.0033 too low.
A refused proof is the lesser bug, so the package again leaves every vote's weights as they are. Equal votes of a tree and a regression, which the fix had let be proved, are refused as before.

## How it was closed
What was left after the above: An honest soft vote of two members with equal weights, such as a logistic regression and one tree, is often refused a proof, and must be given unequal weights.
It was closed by [scoring the step model that the team submits](../2027-01-08-the-team-submits-the-step-model.md).
