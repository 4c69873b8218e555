# P60: a hospital that loses its data folder in a fork spends its patients' budget again

**Status:** fixed in pass 2

**Found by:** a reading of the documents.

Members no longer take a restore from each other's word, as they do below. Since pass 3 it is on [the ledger](../2027-01-05-restores.md).

## How it showed
A reading of the documents found it, and real nodes bore it out. A team had all 16 scores that the budget allowed. Every member was then restored from an earlier backup, and
every hospital lost its data folder. With no warning, the same records gave a 17th score. That breaks D13 and D41, and the requirement that a restore forgets no budget.

## Cause
What was spent is kept on the ledger, and what would show that the ledger has gone back is kept in the hospital's data folder. Both are gone. A folder
that is restored from a copy as old as the members' does the same.

## Fix
One fact does outlast both: the members' folders are copies. Each data folder has a file that holds its own time of birth, which no copy keeps.
A member that starts asks a quorum which of them are on copies or empty folders. If too few are on originals to be sure that one of them signed the last block, it notes a *restore*:
the height, and the challenges. Members that start later take that from f+1 peers, so it outlasts their disks. The ledger's rules are unchanged.

A hospital whose folder is empty or a copy asks f+1 members for the last restore, before it enrols or reports. So does one that was killed between a report and keeping what it had seen.
Unless its folder has seen the ledger beyond the restore, it retires those challenges, and any that it lists and the ledger lacks, as after a fork that it had met. With no restore it just starts again, so D6 holds, also after a loss of power to all.

## Tests
`e2e.TestHospitalsThatLoseTheirFoldersInAForkSpendNoBudgetAgain`, which was seen to fail, is no longer marked. Its body moved into a helper, unchanged.
New: `e2e.TestOnlyAHospitalThatCannotRuleOutAForkRetiresItsRecords`, for old copies, honest starts, the overruling and a forgotten challenge, of which the last was seen to fail, and `original.TestOnlyTheStampedFolderIsTheOriginal`.
The first form of the fix took a hospital that was stopped just after a report for one that was killed, and the new test failed once for that. `hospital.TestAFolderIsReliedOnOnlyIfItsSeenWasKeptAfterItsLastReport` was seen to fail with that form.

## Cost
One call and two fields, a package of 80 lines, and one small write a minute at each node. A restore that lost nothing looks the same, as when one member survived or all moved to new machines at once.
A hospital that loses its folder after that needs `report = true` for the challenges of that time. So does one that first starts after it, also for a challenge that it lists before that is admitted.

## What was tried and failed
- Snapshots keep a file's time of birth: see [P80](P80-snapshots.md).
- A challenge with exact counts and no training set was not retired, since it has no budget. [P95](P95-exact-counts-after-a-fork.md) has fixed that.
- A challenge that was admitted after the backups is in no list, and could be admitted again unnoticed. [P93](P93-budgets-that-a-restore-still-forgot.md) has fixed that.
- A second copy of `seen` beside the key was worked through, and not built. It goes with the machine, and the service may write only to its data folder.

## Attempts to break the fix
Runs with a liar, kills, shortened settings and a challenge admitted since found [P90](P90-a-liar-widens-a-restore.md), [P91](P91-a-list-of-empty-names.md), [P92](P92-a-killed-hospital-retires.md),
[P93](P93-budgets-that-a-restore-still-forgot.md), [P94](P94-enrol-is-silent.md) and [P95](P95-exact-counts-after-a-fork.md). Seven outside scenarios that lose, restore or replace disks held.

By reading only: liars alone cannot make up a restore, nor can a founding, or moves of one member at a time, and a full disk keeps the old stamp. But a member that starts on an empty disk, with a liar among its peers and an honest one
out of reach, can note a restore that never was, or fail to learn of one until its next start. Tests have since shown that: see [P100](P100-too-few-rule-out-a-restore.md) and [P101](P101-a-member-misses-a-restore.md).
A founding could make one up after all: [P130](P130-a-founder-notes-a-restore.md) and [P132](P132-a-kill-after-the-founding.md). A liar can hide one: [P135](P135-a-liar-and-a-survivor-that-was-away.md).
