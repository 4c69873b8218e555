# R7: members took submissions until their disks were full, and then all exited together

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
All members store the same. With 2 MiB free of 32, each went on saving submissions.

## Cause
Nothing looked at the disk before a write failed.

## Fix
A member keeps a reserve of a tenth of its disk, and at most 8 GiB. It takes a submission only if the model, its reports and those of the
tallies that are collecting would leave that much. Otherwise it says that its disk is nearly full, and when to try again. That holds for
relays, offers, uploads and pulls too, or one member with room could fill the rest. For training jobs, see [S51](S51-a-job-fills-the-disks.md).

## Tests
`e2e.TestMembersWithNearlyFullDisksTurnTeamsAwayAndFinishWhatIsSaved`, which failed without the fix.

R7 also names a member that reached 2,204 MiB in [the proved rush](../2027-01-04-proved-rush.md), on an earlier commit. Its cause was
found and mended there, and `tallies.TestAStoredReportIsNotKeptInMemory` guards that. That rush needs
many machines, and was not run again. In a cut-down one on four cores, with 12 members, 40 hospitals and 1,200 submissions in two minutes,
1,106 were waiting at the end, and the largest member had peaked at 872 MiB. So it did not show, which does not prove that it cannot.

## Cost
A member in that state vouches for no submission, so it counts as down for saving them. The size of reports is an estimate.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading found no way to stop saved work. The estimate takes every collecting tally to be as large as the new one, and counts reports that are
stored already. So with a long queue and a wide panel, a member can say that its disk is nearly full well before it is. That was not changed.
