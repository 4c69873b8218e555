# W460: bins still go to risks that no record can have, beyond any other bound than a least value of 0

**Status:** fixed in pass 4

## How it showed
An attempt on the fix of [W430](W430-bins-for-risks-that-nobody-has.md) took the length in that bug's test, and negated it or added 100 to it. A logistic regression was fitted on a sample of 600, and tried on 20,000 others, on three seeds.
With exact counts, five of the six were not stopped, and their average precision was from 0.04 to 0.10 too low. In the bins for noise all six were stopped.
With the emails' two lengths negated, one regression of nine missed with exact counts, by an AUROC 0.0021 off, and at least six did in the bins for noise. It was so before W430's fix too.

## Cause
That of W430. Its fix keeps made-up records only from going below 0.

## Fix
W430's test for a long tail is also made from the sample's least and greatest values, and made-up records are kept within such an end.

## Tests
`trial.TestRisksThatCrowdAtAFeaturesGreatestValueAreStoppedOrRight` was seen to fail without the fix, with an average precision of 0.276 for 0.393. The helper that it shares with W430's tests now takes a sign, and those are otherwise as they were.

## Cost
A model on such a feature gets other bins than before. A feature with a long tail from 0 is treated as it was.

## What was tried and failed
Nothing. A bound at which records crowd, with no long tail beyond them, was not tried.

## Attempts to break the fix
Only by its author. All 15 models above are now within their limits, in both kinds of bins. Among 126 ordinary models on samples of 50 to 1,200, 3 missed with exact counts both with and without the fix, and 11 for 12 in the bins for noise.
