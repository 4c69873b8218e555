# P300: a tally that was collecting at a recovery's base can be sealed a second time

**Status:** open. It is closed for scores with noise under version 2 of the rules, unless K hospitals kept no trace of the lost blocks.

**Found by:** a reading of what a recovery keeps.

## How it showed
The backups had five of six reports on a tally, and the lost blocks had its score over all six. Hospitals that meet the fork stop, but their five reports still counted, and need
no hospital to be sealed and decrypted. The difference of the two sums is the sixth hospital's. By reading, version 1 did the same. It takes a recovery that gives blocks up.

## Fix
A generation's first block asks again for each unsealed score with noise, at a width that is greater by 1. Three cases are left:
- Exact counts and rounds of training have no width to raise, so nothing tells an old report from a new one. A number of attempts in `Report` would close that.
- Under version 1 of the rules nothing is asked again.
- A hospital stores what it has seen every 5 s, and with each report. If K of them were killed or cut off before they had stored anything after the base, they report again.

## Tests
`e2e.TestARecoverySumsNoReportFromBeforeIt`. `ledger.TestARecoverySumsNoExactCountsFromBeforeIt` is marked, and was seen to fail.
