# S804: a panel that loses a hospital from every cell gets no more scores

**Status:** fixed.

**Found by:** the mixed simulation, in one of 1,350 worlds, and an independent reading of the excuse that it was then given.

## How it showed
With seed 194023637625, a hospital was revoked in each cell of a panel, and no patch covered them. The rule found no cohort, so later submissions stayed pending. Nothing was wrong, lost or leaked.

Often that wait is right, since any sum would expose those who have gone. But with five cells of five, the sum over the other twenty is safe, and the rule still finds none.

## Cause
The rule searched for a patch only to enlarge a cohort that it had found. And the search waited for a score to need it, while a panel with no cohort saves no submission.

## Fix
For hospitals that are revoked or gone, it also searches when there is no cohort, and then at once. The patch passes the same two checks as any other.

## Tests
`cohort.TestAPanelThatHasLostAHospitalFromEachCellGetsASafeCohort` and `ledger.TestAPanelScoresOnAfterARevocationInEveryCell` failed before.
`cohort.TestNoCohortOfAPanelThatHadNoneExposesAHospital` checks 300 drawn panels with the audit's own test. The mixed simulation no longer excuses a panel for which that search finds a patch.

## What is left
The search is greedy and bounded, and a panel has at most 14 patches, or none if K is over 6. So it can still miss a sum that is safe.
