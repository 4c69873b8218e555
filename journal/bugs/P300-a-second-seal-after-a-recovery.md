# P300: a tally that was collecting at a recovery's base can be sealed a second time

**Status:** fixed.

**Found by:** a reading of what a recovery keeps.

## How it showed
The backups had five of six reports on a tally, and the lost blocks had its score over all six. Hospitals that meet the fork stop, but their five reports still counted, and need
no hospital to be sealed and decrypted. The difference of the two sums is the sixth hospital's. By reading, version 1 did the same. It takes a recovery that gives blocks up.

## Fix
A generation's first block asks again for every unsealed tally, and a report names the attempt that it was made for. That left two cases:
- Under version 1 of the rules nothing was asked again. A recovery now switches to version 2.
- K hospitals that were killed or cut off before they had stored anything after the base reported again. They see just what they would after a move that lost nothing,
  where the saved submission must be scored. So the plan now says which it was. With 2f + 1 intact folders nothing is lost. With fewer, the ledger marks the duties
  and hospitals retire them, unless the operators state `--nothing-lost`. Dropping the pending tallies instead would have lost saved submissions.

An independent reading found two holes in the first draft. It took f + 1 intact folders for enough, though one may be a liar's. It read only the last plan, whose
members can be intact because of an earlier one.
Two recoveries from the same backups ask again by the same number. That is safe only while a member takes a report on its hospital's own word. Members did take others, which was [P1200](P1200-reports-from-lost-blocks.md).

## Tests
`e2e.TestARecoverySumsNoReportFromBeforeIt` and `ledger.TestARecoverySumsNoExactCountsFromBeforeIt`.
`e2e.TestAHospitalThatSawNoLostBlockDoesNotReportAgainOnWhatTheyDecrypted` was seen to fail before. `e2e.TestRunningHospitalsRetireAPendingScoresChallengeUnlessOperatorsSayThatNothingWasLost`
and `ledger.TestARecoveryEndsVersion1OfTheRules`.
