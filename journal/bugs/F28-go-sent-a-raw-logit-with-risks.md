# F28: the Go package sent a raw logit if the entry had Risks

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
An AUROC of 0.507 was published for 0.807.

## Cause
With `Risks`, the integer model was never run on the challenge's sample.

## Fix
It is run there whenever there is a sample.

## Cost
Such a team downloads the sample once.

## Tests
`TestARawLogitIsRefusedThoughTheEntryHasRisks` was seen to fail without the fix.
