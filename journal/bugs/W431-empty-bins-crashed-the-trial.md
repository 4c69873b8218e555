# W431: an empty file of bins crashed the trial on a labelled sample

**Status:** fixed in pass 4

**Found by:** an attempt to break the fix of W402.

## How it showed
`model check --bins` with a file that holds `{}`, and `submit(model, bins={})` in Python, ended in a panic if the sample had labels of two classes. Nothing was sent.

## Cause
Empty bins are waived, so no AUROC would be published. The trial read that figure all the same.

## Fix
Where there is no such figure, there is none to hold against the exact one.

## Tests
`trial.TestAModelWhoseBinsAreWaivedCanBeTriedOnALabelledSample` was seen to panic without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
First by its author. `model check` with such a file now passes for a lone label, and for a label beside a number.
An independent attempt sent `bins={}` through real nodes for a lone label, for three classes, and for those beside two labels, with exact counts and with noise. All six were scored, and none had a figure that needs bins.
