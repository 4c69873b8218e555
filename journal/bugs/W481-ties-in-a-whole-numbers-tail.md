# W481: ties in the tail of a whole number are not marked

**Status:** open. If a model rests on one feature of whole numbers, and its highest risks lie in that feature's tail, average precision can be too high with no refusal.

## How it showed
In an attempt on the fix of [W460](W460-bins-beyond-other-bounds.md), with a made-up saturation in whole percents, the default scale and exact counts.
A regression's average precision on 20,000 records would be published as 0.617 for 0.596, and was about so far off for four samples of five, each of 100. Its AUROC was right.
Of 156 fitted models on such features, 16 missed, all on that one feature alone, with samples of 50 to 600. It was so before W460's fix too.

## Cause
Made-up records get fractions, unless a tenth of the sample shares the value. So the bins of the rarer values are not marked as tied, though all their real records are.

## Fix
None.

## Tests
`trial.TestTiesInTheTailOfAWholeNumberAreStoppedOrRight` is marked as expected to fail.

## Cost
None.

## What was tried and failed
Made-up values were rounded where all of the sample's are whole. The test then passed, and the misses with exact counts among 2,514 made-up models fell from 60 to 52, with no new one.
Of 922 models on real tables, 4 were stopped, for 2. That changes the bins of nearly every real table, and came at the very end of pass 4, too late to be attacked. It was not kept.

## Attempts to break the fix
There is no fix.
