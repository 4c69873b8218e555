# J9: submit refused the model of a job that train check had passed

**Status:** fixed

**Found by:** an independent test of training.

## How it showed
The template's scaling left sodium at 139 scales from its centre. The job spent its budget, and `submit` said that its integer model moved a record past half of the others.

## Cause
Nothing held the scaling against the sample. And every logit was near −77, where the runtime gives a risk of 0 and the integer model a tiny one, which the trial counted as a move.

## Fix
`train` and `train check` refuse a scaling that clips a feature in most of the challenge's sample. The trial no longer counts a risk under 2 × 10⁻⁷ as having moved from 0, which covers milder scalings, and challenges with no sample.

## Cost
`train` downloads the sample.

## Tests
`trial.TestRisksThatOnlyTheRuntimeRoundsToZeroHaveNotMoved` was seen to fail without the fix. `prepare.TestAJobsScalingIsHeldAgainstTheSample` covers the new check.
