# W490: the finest bins go beyond a feature's hard end

**Status:** open. If a model rests on a feature whose values stop short, such as a percentile, and a rare outcome crowds at that end, average precision can be too low with no refusal, as can AUROC in under 64 bins. Since pass 4 most such average precisions are left out.

**Found by:** an attempt to break the fix of W481.

## How it showed
In an attempt on the fix of [W481](W481-ties-in-a-whole-numbers-tail.md), with made-up features spread evenly from 0 to 1,000, and exact counts. Of 74 fitted models whose risk rose with those, 7 missed, and 6 before that fix.
With one such feature, a regression's average precision on 20,000 records would be published as 0.339 for 0.410. It was 0.02 to 0.07 too low for five samples of five, each of 300, with and without that fix.
Its AUROC was right. The same attempt saw no miss with exact counts on real tables.

## Cause
Made-up records pass an end of the sample unless a long tail leads away from it ([W460](W460-bins-beyond-other-bounds.md)), and an even spread has none.
So the finest bins go to risks that no real record has, and the highest real risks share a wide one.

## Fix
In part, by the rule of [W480](W480-a-feature-in-two-clusters.md), which leaves the figure out. The bins are as they were.

## Tests
`trial.TestAFeatureWithAHardEndIsStoppedOrRight` has lost its mark. Its average precision is left out on all five samples, and its AUROC is given.
`trial.TestAFeatureWithAHardEndIsStoppedOrRightInFewBins` is marked as expected to fail. With exact counts in 32 bins, its AUROC is 0.002 to 0.005 too low.

## Cost
That of W480.

## What was tried and failed
No made-up value was let past the sample's greatest. With the feature from 0 to 1,000, one sample of the five still missed, by 0.037, and `trial.TestFiguresAreScikitLearnsInTheBinsOfAChallengeWithNoise` failed.
Among 1,083 made-up models, misses with exact counts fell only from 9 to 8,
and those in the 32 bins for noise rose from 37 to 46. It was not kept.

## Attempts to break the fix
W480's file has the search. With exact counts in the default bins, three average precisions of 415 still missed, by 0.012 to 0.026. All three were on a feature whose values crowd at both of its ends.

The independent attempt in that file also covers this rule. It tried no new hard end. The test that lost its mark now requires that its AUROC be given.
The rule no longer applies to a class of under 20 records, so such a table can miss as before.
