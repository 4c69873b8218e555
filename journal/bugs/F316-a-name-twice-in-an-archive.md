# F316: a zipped set that held `labels.csv` twice enrolled the older one

**Status:** fixed.

**Found by:** an independent test of files of records.

## How it showed
A corrected table was appended to a `.zip` file. The hospital enrolled the first without a word.

## Cause
Go's library opens the first entry of a name, and Python's the last.

## Fix
One function opens every `.zip` and `.npz` file, and refuses two files of one name, however the path is spelt.
What is already on the ledger cannot be mended, so it is read as before: a set if that gives its commitment, and an admitted challenge's sample. Python now unpacks the first of such a sample too.

## Cost
A new archive is refused even if its two files are the same.

## Tests
`records.TestAnArchiveThatHoldsANameTwiceIsRefused` and `recordset.TestAZippedSetWithTwoTablesIsReadOnlyAsItWasEnrolled`, both seen to fail. Python's order has no test.
