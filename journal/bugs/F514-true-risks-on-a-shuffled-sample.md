# F514: a model's true risks were refused on a shuffled sample

**Status:** fixed

**Found by:** an independent attempt to break the fix of [F426](F426-predicted-classes-pass-for-risks.md), which caused it.

## How it showed
A regression on the difference of two correlated measures came with 1,000 of its real risks, and was refused if the public sample's columns were shuffled. Version 2 scored it rightly.

## Cause
The check took the sample's risks for the real records'. A shuffle changes their spread, so the given bins tied high risks that no real record has. Given bins had the same fault.

## Fix
A sample counts as whole if the model predicts its labels, or if most of its columns are correlated. On any other table, the bins need only fit the sample's outputs at some spread from a quarter to four times theirs.
Given risks must still lie about the sample's median, and must not take far fewer values than the model's own, since no shuffle explains either.

## What was tried
72 fitted models (regressions with and without class weights, forests and boosting; strong and weak; rare outcomes and common ones) were judged on samples of 50 to 3,000, with 100 to 3,000 risks.

| On shuffled samples | 128 bins | 32, for noise | 8 |
| --- | --- | --- | --- |
| True risks refused, of 864: before | 117 | 218 | 228 |
| with other spreads alone | 2 | 32 | 24 |
| as fixed | 1 | 16 | 0 |
| Evenly spread numbers that cost over 0.01 of AUROC, stopped: before | 26 | 5 | 65 |
| as fixed | 25 | 5 | 35 |

Other spreads alone let many lists of classes and rounded risks pass; now all of those that cost over 0.01 and were stopped still are. On samples that were not shuffled, 2 of 2,592 lists of true risks are refused, each of only 100.

## Cost
A shuffled sample cannot tell the model's risks from others with a like centre, and those pass there, as in version 2. With 8 bins that cost up to 0.09 of AUROC, and once 0.23.
Of the 17 refusals that are left, 14 have features correlated at 0.93, mostly under trees. The check of the risks' range refused 4 more, for weak models. A `--sample` of real records avoids both.

## Tests
`trial.TestAShuffledSampleStopsOnlyRisksAndBinsThatAreNotTheModels` was seen to fail without the fix. `trial.TestWholeRecordsAreNotTakenForShuffledOnes` guards the stricter check.
