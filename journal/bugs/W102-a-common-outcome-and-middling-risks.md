# W102: with noise, a common outcome and middling risks can miss the limit on AUROC

**Status:** open. With noise and an outcome that most patients have, a model whose risks lie about one half can be published with an AUROC that is 0.003 too low, unless a sample of several thousand stops it.

## How it showed
At a prevalence of 78%, a model whose risks averaged one half lost 0.003 of AUROC in 32 bins. Of 20 samples of 1,000, 13 let it through. Of 12 samples of 4,000, one did.

## Cause
Bins are chosen from the risks alone, and these do not show that the negatives are the few ([W100](W100-an-outcome-that-most-have.md)). A small sample cannot tell the gap from chance.

## Fix
None.

## Tests
`trial.TestASmallSampleLetsNoWrongAUROCOfACommonOutcomeThrough` is expected to fail.

## Cost
None.

## What was tried and failed
The fix of W100 took the 20 samples that let it through down to 13. What is left to try is to space the bins by the sample's prevalence where it has labels, or to stop a model on its expected gap alone.
