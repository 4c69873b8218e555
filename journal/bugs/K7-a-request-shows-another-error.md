# K7: a member that admits a request is told the error on other records

**Status:** open. `member admit request` gives the noise's error on 100,000 records whatever the organiser expects, so ask for the organiser's own file and run `challenge check` on it.

**Found by:** a review of `3cb015e8`, by reading.

## How it showed
For a file that expects 200 records, where the noise swamps the figure, the operator of a request was told of an error of 0.0015 on 100,000 records.

## Cause
A request holds only the ledger's terms, and `expected_records` is not among them. [W1201](W1201-a-forecast-for-other-records.md) mended only the way by a file. No fix has been tried.

## Tests
Marked as expected to fail: `membercmd.TestAnOperatorIsToldTheSameErrorOfARequestAsOfItsFile`.
