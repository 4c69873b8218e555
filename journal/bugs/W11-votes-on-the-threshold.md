# W11: a forest's votes on the organiser's threshold counted as above it

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
At a threshold of 0.02, a default forest had a sensitivity of 0.748 for a true 0.685.

## Cause
The integer model holds 2 votes in 100 exactly, and was cut at the threshold's float32, which is 0.0199999996.

## Fix
At the organiser's threshold, a risk that is no logit is cut midway to the next float32, where the file's own rounding would cut it.

## Tests
`trial.AForestsVotesOnTheThresholdAreNotAboveIt`, which was seen to fail without the fix. It gained `inference = "provable"`, as the others in its file did.

## Cost
Step 9 of the published rule changed, and with it the digests of some integer models in challenges that have a threshold.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading set forests of 10 and 50 trees, and bagging, against thresholds of 0.1, 0.2 and 0.3, proved and not. All nine matrices were the library's own.
