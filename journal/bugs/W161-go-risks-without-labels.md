# W161: the Go package ignored the sample's labels if an entry had risks

**Status:** fixed in pass 2

**Found by:** a reading of the fix of W102.

## How it showed
A reading of the fix of [W102](W102-a-common-outcome-and-middling-risks.md) found that `Entry.Risks` got the bins of a sample without labels, though the challenge's had some. `--risks` did use them.
So the two gave one model different bins, and with noise the package's could be too wide for its AUROC.

## Cause
The package fetched the sample only when it needed its features.

## Fix
It now fetches the challenge's sample in either case.

## Tests
`TestTheSamplesLabelsSpaceTheBinsOfAnEntryThatHasRisks` was seen to fail without the fix.

## Cost
Such an entry downloads the sample once, and reads it each time.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only. A sample without labels gives the same bins as before, and a challenge without a sample fetches none.
