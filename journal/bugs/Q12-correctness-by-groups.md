# Q12: by default, correctness is encrypted for groups of records

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. The brief asks for each record's. An organiser gets that only with `per_record`.

**Found by:** a reading of the promises against the other pages.

## How it showed
With the template's terms, no bins and 1,000 records, a hospital had the same counts to encrypt whether the model was wrong on record 0 or on record 187. With `per_record` they differed. No score is affected, since lanes are never decrypted.

## Cause
Record i shares its lane with every record that has the same remainder. By the specification, a pair has no lanes, nor has a first target that is no label.

## Why it is open
No fix was built. With `per_record` as the default, reports would grow with the test set, large sets could not enrol, and t members could decrypt each patient's result.

## Tests
`challenge.TestByDefaultAReportHoldsEachRecordsCorrectness` is marked.
