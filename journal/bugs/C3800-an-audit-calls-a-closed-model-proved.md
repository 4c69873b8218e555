# C3800: an audit said that inference was proved for a model that the hospitals ran themselves

**Status:** fixed

**Found by:** an independent test, which followed the guide to a validation.

## How it showed
`tallyboard audit` said "inference is proved for 1" of a study's only score. The receipt and the report also said that the team "signed the model with SHA-256 fb73…", which a reader would take for the closed model's digest.

## Cause
Such a score has a proof about the enrolled risks, and the audit counted every score with a proof. The digest is that of the one fixed file which every such study submits.

## Fix
The audit counts those scores apart, as not proved. The receipt's step names no digest.

## Tests
`e2e.TestTheGuideToAValidation`.
