# W1201: `member admit challenge` gave the error for other records than the file expects

**Status:** fixed. An independent reading found no fault, and its test passed.

**Found by:** checking a report against the command's output.

It always gave the error on 100,000 records with a prevalence of 0.1, and said so. For a file that expects 200 records that was 0.0015, where the noise swamps the figure.

## Fix
It takes the file's `expected_records` and its sample's prevalence, as `challenge check` does, and says if the figure is swamped.
The ledger's terms do not hold `expected_records`, so [a request brings them apart](K7-a-request-shows-another-error.md).

## Tests
`membercmd.TestAnOperatorIsToldTheErrorOnTheRecordsThatAChallengeExpects` was seen to fail.
