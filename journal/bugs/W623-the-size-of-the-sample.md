# W623: the terms and the score give different samples

**Status:** fixed

**Found by:** a trial as a new user would make it.

## How it showed
On 15,200 records, `challenge show` and the challenge's page promised a sample of about 14,000, and each score said 7,600. The bound was the same in both. `challenge check` spoke of a sample of 14,000 for a file that expects 3,000 records.

## Cause
The words gave the setting, and a stride is rounded up to a whole number. `challenge check` left `expected_records` out of that paragraph.

## Fix
Where the number of records is known or expected, and no class is rare, the words give the sample that is drawn.

## Tests
`score.TestTheOutlookGivesTheSampleThatIsDrawn`, and `cli/testdata/expected.txtar`.
