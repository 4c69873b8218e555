# F511: with no runtime, a raw logit was sent and scored

**Status:** fixed

**Found by:** an independent test of the fix of F460.

## How it showed
With `inference = "off"` and no Python, the Go package sent a file that ends in a logit, with its sigmoids as `Risks`. It was published with an AUROC of 0.554 for 0.819, and no word.

## Cause
The integer model that stands in for the file gave its risks already held between 0 and 1, so the check for a lost order had nothing to set them against.

## Fix
It also gives its outputs before they are held, and they get the check that the file's own would get. `CheckRisksOn` was not used, since it would stop a line that leaves 0 to 1 a little, which that check passes.

## Cost
None.

## Tests
`trial.TestARawLogitIsStoppedWithNoRuntimeWhateverItsRisks` was seen to fail without the fix.
