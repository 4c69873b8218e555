# J2: a training job publishes one hospital's mortality

**Status:** fixed

**Found by:** an independent test of joint training.

## How it showed
Only one hospital lacked lactate. The public weight of that gap gave its mortality as 12.92%, for a true 12.75%. The same file was refused as a test set.

## Cause
Only scored sets were compared with the public sample.

## Fix
Training sets are compared too: by `check`, by `enrol`, in a rehearsal, and by the node for those that are enrolled. What that comparison misses is [P9](P9-recognised-hospital.md), such as a category in under 15% of a set that no other hospital uses.

## Tests
`enrolment.TestATrainingSetThatStandsOutIsRefused` and `enrolment.TestEveryConsentAndLimitHoldsForEveryKindOfWork`.

**Upgrade:** A training set needs `allow_recognisable_records = true` wherever a test set would, as in a challenge without a sample.
