# W460: bins still go to risks that no record can have, beyond any other bound than a least value of 0

**Status:** fixed in pass 4

**Found by:** an independent attempt to break the fix of W430.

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
By its author: all 15 models above are now within their limits, in both kinds of bins. Among 126 ordinary models on samples of 50 to 1,200, 3 missed with exact counts both with and without the fix, and 11 for 12 in the bins for noise.

A hostile attempt then ran it against its parent, on fresh seeds. Regressions were fitted on 1 to 8 features of 18 shapes, as they are, in straight pieces or by rank, and the samples had 50 to 2,500 records.
Their risks went straight to the bins and to the trial's checks, with no file and no integer model. These missed a limit with no refusal, before and with the fix:

| models | exact counts | bins for noise |
| --- | --- | --- |
| 5,669 made-up, on about 20,000 records, some with under 1% positive | 201, 138 | 589, 384 |
| 1,237 whose sample lacks a twentieth at each end of a feature | 33, 36 | 115, 110 |
| 922 on five real tables | 0, 0 | 5, 6 |
| 1,005 of a time | 11, 8 | not tried |
| 346 of a number, by MAE | 0, 0 | not tried |

So it helps on the whole, and fewer models are stopped. It is no gain where the hospitals' records go beyond the sample's ends, and a few shapes did worse where the highest risks lie at the short end of a mild tail:
with exact counts 3 of 153 missed for none, and with noise and such a narrow sample 9 of 38 for 3. Those were picked from 36 families, so they may be chance.
Constant, two-valued, missing, infinite and huge features give the same made-up records as before. The 26 entries of `make provable` that need no PyTorch were proved on each of its four tables.
Most misses with exact counts are of two older bugs, [W480](W480-a-feature-in-two-clusters.md) and [W481](W481-ties-in-a-whole-numbers-tail.md). The others were not looked into.
