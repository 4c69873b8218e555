# W19: a hospital brought 99% of a final's records after the close

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
It enrolled 100,000 records beside ten hospitals of 100, when the finalists were known.

## Cause
A final took new seats until its seal, and one of everyone had no 75% limit.

## Fix
After the close it takes a seat only while it is held or has no cohort, and [the limit](P2-first-cell.md) always holds.

## Tests
`NoHospitalBringsRecordsToAFinalThatHasBegunWithEnough`, seen to fail first. `final-heavy.txt` is as it was: its latecomer joins a final that is held.

## Cost
A hospital that is late for a final stays out of it. One that rescues a held final can still bring up to 75% of its records.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading tried an enrolment in the block of the close, a new key, and a late approval, and found nothing. Two hospitals that rescue a held final can together bring nearly all its records, as they could before the close.
The same attack on the test panel is [S40](S40-a-test-set-after-the-finalists.md).
