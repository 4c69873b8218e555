# W490: the finest bins go beyond a feature's hard end

**Status:** fixed. The figure is exactly that of the model in its bins, and one `--refit` brings it within 0.002 of the unbinned AUROC and 0.01 of its average precision.

**Found by:** an attempt to break the fix of W481.

## How it showed
In an attempt on the fix of [W481](W481-ties-in-a-whole-numbers-tail.md), with made-up features spread evenly from 0 to 1,000, and exact counts. Of 74 fitted models whose risk rose with those, 7 missed, and 6 before that fix.
With one such feature, a regression's average precision on 20,000 records would be published as 0.339 for 0.410. It was 0.02 to 0.07 too low for five samples of five, each of 300, with and without that fix.
Its AUROC was right. The same attempt saw no miss with exact counts on real tables.

## Cause
Made-up records pass an end of the sample unless a long tail leads away from it ([W460](W460-bins-beyond-other-bounds.md)), and an even spread has none.
So the finest bins go to risks that no real record has, and the highest real risks share a wide one.

## Fix
None.

## Tests
`trial.TestAFeatureWithAHardEndIsStoppedOrRight` is marked as expected to fail.

## Cost
None.

## What was tried and failed
No made-up value was let past the sample's greatest. With the feature from 0 to 1,000, one sample of the five still missed, by 0.037, and `trial.TestFiguresAreScikitLearnsInTheBinsOfAChallengeWithNoise` failed.
Among 1,083 made-up models, misses with exact counts fell only from 9 to 8,
and those in the 32 bins for noise rose from 37 to 46. It was not kept.

The rule of [W480](W480-a-feature-in-two-clusters.md) left out six of eight such average precisions. It failed the outside check, and was undone.

## Attempts to break the fix
There is no fix.

## How it was closed
What was left after the above: If a model rests on a feature whose values stop short, such as a percentile, and a rare outcome crowds at that end, average precision can be too low with no refusal.
It was closed by [scoring the step model that the team submits](../2027-01-08-the-team-submits-the-step-model.md).
