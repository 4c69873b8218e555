# Q2: a training update is not proved to come from the enrolled records

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. A hospital can send any update that is within the bounds, and no check or receipt shows it.

**Found by:** a reading of the promises against the other pages.

## How it showed
A hospital made its update from records that it had never enrolled, with the opposite relation of feature to label. The members' check of the report passed. The brief asks for proof of each step, and promise 5 has an exception for this one.

The other unproved steps are [Q44](Q44-a-sample-misses-a-few-lies.md), [Q47](Q47-a-wide-network-gets-a-thin-sample.md) and [W20](W20-lies-about-noise-in-step.md). The rest of that exception was not tried.

## Cause
The proof shows only that the update is well formed.

## Why it is open
No fix was built. It takes a proof of each record's clipped gradient against commitments to the training set, which is a new protocol.

## Tests
`ledger.TestAnUpdateFromRecordsThatWereNeverEnrolledIsRefused` is marked.
