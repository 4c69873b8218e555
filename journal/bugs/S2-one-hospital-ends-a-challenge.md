# S2: one enrolment or one revocation ended a challenge

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A hospital enrolled 6,000,001 made-up records beside 40 honest ones, and no score ever came, even after its revocation. So it was when one of nine left before the first score.
A lone latecomer, which is in no score, could require its approval and so keep every team out.

## Cause
The first cell had no limit, and was fixed at the opening. A revocation formed no cell. Approval was asked of every seat.

## Fix
The largest hospitals wait outside a cell until it keeps to 75%, and outside a first cell of 2K or more that could not be split without them.
A revocation before the first seal forms the cells anew, also for challenges on the same records, and any revocation lets latecomers form one. After a seal a revoked hospital keeps its size.
Once there are cells, only their hospitals can require approval.

## Tests
Seen to fail first: the first five in `one_hospital_cannot_end_a_challenge_test.go`, `AHospitalThatIsInNoCohortCannotKeepEveryTeamOut` and `AHospitalThatIsRevokedBeforeTheFirstScoreDoesNotEndAChallenge`.
New: `AHospitalJustWithinTheLimitCannotEndAChallenge`, `AHospitalThatLeavesSharedRecordsBeforeTheFirstScoreStopsNoScore`, `ARevokedHospitalKeepsItsCover`, and schedules on shared records with revocations.

Tests that changed:
- `AHospitalThatJoinsOnlyTheFinalAndNeverReportsDoesNotStallIt` has a largest hospital of 75%, where it had 83%, which now gets no score at all. In that form it also passes without the fix.
- `cells.txt` shows the large hospital waiting outside, where it showed the score waiting for it.
- `revocation.txt` forms the cell anew before a seal, and has the old case again after one.
- The simulation's twin forms cells anew, requires each new one to hide its hospitals, and expects the refusal of [S10](S10-waits-for-ever.md).

## Cost
A hospital that is too large is in no score. One with nearly 75% can still take most of the panel out with it. Among fewer than 2K, one that leaves after the first score still leaves no safe cohort, which the rule against subtraction requires.
A panel has two new fields.

## What was tried and failed
Counting a revoked hospital as one record: it was then 99.6% of the difference between two scores. Forming cells anew at each enrolment would seat the lone outsider.

## Attempts to break the fix
A hostile reading went through cells that are formed anew, on shared records and beside a job, and 3,000 fresh schedules on shared records passed. It found no new way to end a challenge's scores.
A hospital with nearly 75% of a final could leave a later final on the same records without a cohort: see [S33](S33-a-later-final-needs-the-largest.md).

The scenarios and the twin are as strict. In the schedules on shared records, a dropped second score was excused even with no revocation, and no longer is. Those take the ledger's word that revocations have left no cohort.
