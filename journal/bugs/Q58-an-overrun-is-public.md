# Q58: an overrun can tell what a hospital's records hold

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. An unproved model that beats the estimate of its cost can signal one bit from each hospital, outside the budget. Leave `allow_unproved_models` off.

**Found by:** a reading of the promises against the other pages.

## How it showed
A model raised numbers to powers, which is slow only for records with one trait. The ledger then showed an overrun at the one hospital of five that had the trait, and at no other. That breaks promise 44.

Those hospitals had a planted fault: they took costly models for 150 times cheaper. No model is known that does this to the true estimate. Signalling by failure was not tried.

## Cause
A hospital claims an overrun on the ledger, so that it is not taken for absent.

## Why it is open
No fix was built. Without the claim, the late report gives the same bit. Giving the default prediction at the slot's end would turn trouble with a machine into a count, which the same promise forbids.

## Tests
`e2e.TestAnOverrunTellsNobodyWhichHospitalHasATrait` is marked. It tries three sizes of model, and may pass on a much faster or slower processor.
