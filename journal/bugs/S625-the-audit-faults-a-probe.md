# S625: the audit faults a second score that waited for a gone hospital

**Status:** fixed.

**Found by:** the mixed simulation, while it ran with claims switched off, so that many hospitals stalled.

## How it showed
A stalled hospital was gone, and another was revoked. A team's best was scored again over the widest cohort, which had the first and fewer records than before. Its report did not bring the hospital back,
so that cohort never became the standing one. `audit` then said of an honest ledger that the tally was "over no wider a cohort".

## Fix
On a panel that cannot sum everyone, the audit takes the cohort of a second score that has a gone hospital for one that has stood. The replay still checks the exact cohort.
To excuse every best on such a panel was tried first, and let a doctored ledger pass.

## Tests
`audit.TestASecondScoreThatWaitedForAGoneHospitalMayLackARevokedOnesCell` failed before. Epochs replaced those rules, and it is now `audit.TestASecondScoreThatWaitedForAHospitalMayLackARevokedOnesCell`.
