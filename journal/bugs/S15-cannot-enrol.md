# S15: a hospital could not enrol

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
1. One member said that an enrolment was accepted, and dropped it. `hospital enrol` failed with three honest members up.
2. With 1,500 features, a set of 120,000 records was too large for an entry, while one of 160,000 was not.
3. A hospital that had corrected both its files before the opening could enrol neither.

## Cause
1. The enrolment was posted once, on one member's word.
2. The commitments halve whenever the pages double, so their size does not rise with the records, as the check assumed.
3. A set could be enrolled only while every other enrolled set was there unchanged, even one that could itself still be replaced.

## Fix
1. `Client.Enrol` posts until a proof shows the enrolment, as every other write does.
2. Pages also double while the commitments would not fit.
3. A set may pass over one that was enrolled after it, is listed and readable, and is not frozen. That one is checked against it in its turn.

## Tests
`TestOneMembersFalseWordFailsNoEnrolment`, `TestASetThatPassesTheCheckOfItsSizeCanEnrol` and `TestAHospitalCanCorrectBothItsFilesBeforeTheOpening`. All failed before the fix.

## Cost
The rule for the size of a page has changed, but only for sets that could not enrol. Those have longer pages, which cost their prover more.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading considered a liar that holds an earlier enrolment back, and posts it in place of a later one with the same revision. The hospital reads the ledger again and compares
its records, so it confirms nothing false. Of 18,000 random sets within the limit, with 1 to 4,096 features, each had commitments that fit.
