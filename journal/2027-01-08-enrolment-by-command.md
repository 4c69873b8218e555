# Enrolment by command

## The problem
A running hospital watched its settings and records, enrolled a file that had been still for 3 s, and posted its list of teams in a second entry. It had to guess whether a file was whole, and whether its settings were an old copy.
That caused 23 bugs, of which [S197](bugs/S197-a-team-joins-before-the-list.md), [S198](bugs/S198-a-writer-that-pauses.md) and [S220](bugs/S220-a-list-that-cannot-be-posted.md) were open.

## The choice
Only `hospital enrol` posts records or a policy, and an enrolment carries its policy. The node posts only the same records again, when a challenge gets a new key.
Gone are the wait for stillness, the second goroutine that posted lists, its race with the first, and the rules for settings that may be old.

| question | options | chosen |
| --- | --- | --- |
| One entry for what? | All of a hospital's sets, or each set | Each set with its policy. An entry's size is bounded, and one refused set should not hold up 79 |
| How does the node learn of it? | A socket, a signal, or a file | A file in the data folder. A socket's path is limited to 107 bytes, and a process id means nothing across containers |
| How does a withdrawal hold at once? | The command tells the node and waits, or the node checks before it sends | The node checks the settings before each report, and while one waits. That needs no answer from a node that may be paused, and protects an operator who edits the file and forgets the command. The check can only hold back what the ledger asks for |

Settings that cannot be read stop every report. At first the last good ones held, as in version 1. Tried as an operator would, `report = False` then withdrew nothing, and a score was published. Stopping costs only time.

A policy for frozen records is posted before any file is read. The first plan posted every policy early, which would have put a wider one on records that were about to be replaced.

The ledger still keeps no list of the teams that have joined, so a hospital that first requires approval in an open challenge looks for them in the tallies.

## Eighty sets
The command had one minute for everything, and then blamed the members. After each enrolment it also read every other challenge again, and compared every pair of sets again: for 80 sets, about 3,200 readings and 85,000 pairs.
Each challenge is now read once, and each pair compared once. The timeout is for one question to the members. Eighty small sets took 14 s on four local members, on a busy machine.

## Tests
| test | change, and why |
| --- | --- |
| `ATeamIsRefusedThoughAHospitalDiedBeforeItPostedItsList` (S197) | It staged a state between two entries, which no longer exists. Now `ledger.RecordsAndTheirPolicyAreTakenTogetherOrNotAtAll`, and `e2e.OnlyTheCommandEnrolsAndItsListOfTeamsHoldsWhenItReturns` |
| `ATeamIsRefusedThoughAHospitalCannotPostItsNewList` (S220) | It expected the members to know a file that nobody had sent. The same successor pauses the node, runs the command and then submits |
| `AFileWhoseWriterPausesIsNotEnrolled` (S198), `AFileThatGrowsIsNotEnrolled` | The same successor, on a real node |
| `OnlyAFileThatWasLatelyChangedIsWaitedFor`, `AnEnrolmentIsGivenUpIfTheSettingsChange`, `AListThatIsRefusedIsNotTriedWithoutAPause`, `AListThatIsPutBackAfterAFailedTryIsPostedToo`, `AListThatIsSavedBeforeItsSetIsEnrolledDoesNotWaitForALargeFile` | Deleted with the node's enrolling and posting |
| `OldSettingsAllowNoMoreTrainingThanTheLedgerHas`, and three cases of `OnlyAnOperatorsOwnWordLiftsAnApproval` | A start posts nothing. `e2e.ARestoreAllowsNoTrainingThatWasWithdrawn` and `AJobThatBothPoliciesAllowOutlastsAStart` assert that; the second had expected a narrowed policy |
| `ANewListOfTeamsDoesNotWaitForALargeFile` | The pipe now holds the command, and not the node |
| `ACorrectionToAnyFileIsNoticed` | Asks whether a set would be read again, since nothing watches |
| `AWithdrawalHoldsWithoutTheLedger` | The same cases, with a report owed, within 250 ms in place of 2 s. A mistake must stop reports, where it had to stop none |
| `AHospitalThatDiedBeforeItPostedItsListReportsForNoOtherTeam` | Renamed `AHospitalThatPostsItsListLate…`, and runs the command after its last edit |
| `AHospitalThatIsAwayStillRequiresItsApproval` | Runs the command, and restarts the node on the settings without the challenge |
| Those in `amend`, `final`, `finalfaults`, `falseword_bug`, `slow_clock_bug`, `targets`, `golden`, `subgroup`, `reuse`, `spent_records`, `lost_folder_fork_bug` and `training_test.go`, and the operators' `lib.sh` | Run the command where they had waited for the node to enrol. `reuse` reads its refusal from the command, and not from the log |
