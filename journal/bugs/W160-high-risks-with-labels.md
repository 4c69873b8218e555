# W160: with noise, risks that are far too high got the bins of a common outcome, whatever the labels said

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W102.

## How it showed
In an attack on [W102](W102-a-common-outcome-and-middling-risks.md), models of a rare outcome had their log odds raised until the median risk was near 0.9. In the bins from a labelled sample, 14 of 470 shifted models
lost more than 0.002 of AUROC for that reason, and up to 0.0036. Where the sample showed the gap, the model was stopped, and no sample could have helped it.

## Cause
The bins were spaced for the greater of the labels' prevalence and the mean risk. So they crowded at the low end, and the few positive records shared wide bins at the top.

## Fix
If the sample has labels, the mean risk counts as one half at most, which gives bins at both ends. Those 14 are now within the limit. Without labels, such a figure is left out ([W140](W140-low-risks-without-labels.md)).

## Tests
`trial.TestASamplesLabelsSpaceTheBinsForNoiseOfAModelWhoseRisksAreFarTooHigh` was seen to fail without the fix.

## Cost
A model whose mean risk is over one half, and over the sample's prevalence, gets other bins than before.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only. A sample without labels gets the same bins as before, and so does a model whose mean risk is under one half.
