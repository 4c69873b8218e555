# P7: after a disaster, the advice in an error made a hospital spend its patients' budget again

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
After a fork, the guide had hospitals take the old challenge out of their settings. They could then enrol in no new one, and the error said
to list the old records again. That made them report to a ledger that had forgotten what those records had spent.

## Cause
Records could not be listed for the check of overlap without being served.

## Fix
A challenge with `report = false` is neither enrolled nor reported on, and none of its records may serve another challenge, even one with
`same_records_as`. The guide and the error both name that setting. The data folder remembers it, so leaving the line out undoes nothing. A
hospital that has met a fork, and whose `seen` is then deleted, retires its old challenges by itself. Only `report = true` brings one back.

## Tests
`TestAHospitalCanJoinANewChallengeAfterADisaster`, seen to fail without the fix, and the new `TestRecordsThatAreListedWithoutReportingServeNoOtherChallenge`
and `TestNoHospitalReportsOnItsOldRecordsAfterADisasterWhateverItsSettingsLeaveOut`.

Tests that changed: the script of the first follows the guide's new step 4, with `report = false`. It ended once one hospital had enrolled.
It now also needs a score on the new challenge, and none on the old.

## Cost
One setting.

## What was tried and failed
Nothing.

## Attempts to break the fix
Three ways round it were found on real nodes, and fixed: see [P42](P42-spent-records-after-a-fork.md). The changed script was read against the guide, and asks for more than it did.
