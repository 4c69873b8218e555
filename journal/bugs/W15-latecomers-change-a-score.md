# W15: a published score's coverage and bound changed when a hospital enrolled later

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A score said that up to 1,353 records could be misreported. After five latecomers it said 2,044.

## Cause
Both were worked out from the panel as it is now.

## Fix
The seal and the row hold the number of seats, and a score reads only those.

## Tests
`ALatecomerChangesNothingThatAPublishedScoreSaysOfItsProof` and `score.ALatecomerDoesNotChangeWhatAnOldScoreSaysOfItsProof`, both seen to fail first.

## Cost
A new field in each seal and row.

## What was tried and failed
Nothing.

## Attempts to break the fix
A reading of every use of a panel's seats in scores, boards and receipts found one more, which a test confirmed: [S43](S43-a-receipt-counted-latecomers.md).
