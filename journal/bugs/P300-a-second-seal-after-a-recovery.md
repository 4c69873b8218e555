# P300: a tally that was collecting at a recovery's base can be sealed a second time

**Status:** open. Under version 2 of the rules, it takes K hospitals that kept no trace of the lost blocks.

**Found by:** a reading of what a recovery keeps.

## How it showed
The backups had five of six reports on a tally, and the lost blocks had its score over all six. Hospitals that meet the fork stop, but their five reports still counted, and need
no hospital to be sealed and decrypted. The difference of the two sums is the sixth hospital's. By reading, version 1 did the same. It takes a recovery that gives blocks up.

## Fix
A generation's first block asks again for every unsealed tally, and a report names the attempt that it was made for. Two cases are left:
- Under version 1 of the rules nothing is asked again.
- A hospital stores what it has seen every 5 s, and with each report. If K of them were killed or cut off before they had stored anything after the base, they report again.
  They see just what they would after a move that lost nothing, where the saved submission must be scored. Only operators could tell them which it was.

## Tests
`e2e.TestARecoverySumsNoReportFromBeforeIt` and `ledger.TestARecoverySumsNoExactCountsFromBeforeIt`.
`e2e.TestAHospitalThatSawNoLostBlockDoesNotReportAgainOnWhatTheyDecrypted` is marked, and was seen to fail.
