# S43: a receipt said that a score had left out hospitals which enrolled afterwards

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of W15.

## How it showed
An attack on [W15](W15-latecomers-change-a-score.md) found it. For a score over all five hospitals, `verify` said "5 of 6 hospitals were sealed as the cohort" once a sixth had enrolled. The score itself was right.

## Cause
That step counted the panel's seats as they were when the receipt was fetched.

## Fix
It gives the number that the seal recorded.

## Tests
`receipt.AReceiptCountsNoLatecomerAsLeftOut`, seen to fail first.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only: every seal records its seats, and the receipt's state proof covers that number. Nothing was found.
