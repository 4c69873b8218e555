# W26: on wide panels `verify` refused an honest receipt, and `audit` an honest history

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
With 988 hospitals and 3,000 features, a receipt's state proof had 76 MB, and the verifier read 64 MiB. With 988 hospitals and 33,000 different cohorts,
the search for a leak ran out of its budget, which an audit counts as a finding.

## Cause
The verifier's limit was its own, and the ledger had none. The search eliminated over every cohort, within its budget.

## Fix
A panel's feature commitments take at most 96 MiB, the ledger refuses the enrolment that would pass that, and the verifier's limit follows from it.
The search first drops each cohort that is a combination of earlier ones, in exact arithmetic and outside the budget.

## Tests
`TestAnHonestReceiptOfAWidePanelWithManyFeaturesIsValid` and `TestAnAuditDecidesALongHonestHistoryOnAWidePanel`. Both failed before the fix. The second took two minutes, and takes 8 s.

## Cost
A panel has one more field. One with thousands of features can be full at about 500 hospitals, if each has a large set.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading found that no member could serve such a receipt. It charged twice the state proof to the caller's pool, which for `receipt` and `audit` has 80 MiB, so from 40 MiB on it
said "try again" for ever. The charge now stops at 60 MiB. The cost is that such a request holds up to 200 MiB, one at a time for strangers or teams, and three for hospitals.
`api.AnIdleMemberServesTheReceiptOfTheWidestPanel` was seen to fail first. The search for leaks gave no break.
