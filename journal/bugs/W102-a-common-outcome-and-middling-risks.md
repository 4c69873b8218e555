# W102: with noise, a common outcome and middling risks missed the limit on AUROC

**Status:** fixed in pass 2

**Found by:** the work on the fix of W100.

## How it showed
At a prevalence of 78%, a model whose risks averaged one half lost 0.003 of AUROC in 32 bins. Of 20 samples of 1,000, 13 let it through. Of 12 samples of 4,000, one did.

## Cause
Bins were chosen from the risks alone, and these do not show that the negatives are the few ([W100](W100-an-outcome-that-most-have.md)). A small sample cannot tell the gap from chance.

## Fix
The bins for noise now move to the low end as the outcome's rate goes from 0.2 to 0.8, so middling risks get bins at both ends. That rate is the greater of the mean risk and the prevalence in the sample's labels.
The labels count with `--risks` too, and in the Go package.

That was tried on 105 made-up models, at prevalences from 0.4% to 99.6%: calibrated, shifted, shrunk, and with class weights. Each had 12 samples of 300 to 3,000 records. With labels, no AUROC missed the limit.
Without labels, some whose risks are far too low still did, and are now left out: [W140](W140-low-risks-without-labels.md).

## Tests
`trial.TestASmallSampleLetsNoWrongAUROCOfACommonOutcomeThrough` has lost its mark, and is otherwise as it was. `TestASamplesLabelsSpaceTheBinsForNoiseOfAModelWhoseRisksAreFarTooLow` was seen to fail with the labels withheld.

**Tests that changed.** The model of `TestASampleThatShowsARealGapInTheBinsForNoiseStopsAModel` now has bins that fit, and so no longer tried the rule that stops one. It stays, and two with lower risks were added, under the same limit.

## Cost
Noise in AUROC is 3% larger at a prevalence of 50%. The same model can get other bins from a sample with labels than from one without, and is then another submission.

## What was tried and failed
Stopping a model on its expected gap alone stopped nothing more in those 1,260 samples, once the bins followed the labels, and so was not kept.
Going by the labels alone, and not by the greater of the two rates, missed average precision on 7 of 80 strong models of a rare outcome, where the risks alone missed on 2. Six of those had class weights.

## Attempts to break the fix
It was run on 835 other models with labelled samples, fitted and made up, of which 470 had shifted log odds. Risks that are far too high missed the limit ([W160](W160-high-risks-with-labels.md)), and one with a median risk under 0.01 just did; that figure is now left out.
A reading found that the Go package did not always use the labels ([W161](W161-go-risks-without-labels.md)). The changed tests were read against their earlier text: each keeps its cases, seeds and limits.
