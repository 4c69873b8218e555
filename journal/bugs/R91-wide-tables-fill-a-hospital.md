# R91: a large table and a heavy model take a hospital past 1 GiB

**Status:** fixed in pass 2

## How it showed
[R43](R43-the-largest-models-fill-a-hospital.md) left it by arithmetic. Under any attack a hospital is to stay under 1 GiB, and its guide asked for 2 GiB whatever its records.
A real hospital had a table of 2,000 features in one challenge, with no proofs. A team sent nearly the largest forest to another. Each line is one run, in MiB, with the sandboxes.

| records | their features | while reading them | at rest | with the forest |
| --- | --- | --- | --- | --- |
| 40,000 | 305 | 711 | 452 | 1,094 |
| 150,000 | 1,144 | 2,609 | 1,305 | no higher than while reading |

Both delivered their reports. No team can make the tables larger, and a hospital that has the memory comes to no harm.

## Cause
A table was read whole into the heap, and then copied into memory that the sandboxes share. By reading, a challenge with proofs kept three copies. Admission lets one model take 832 MiB, and knows nothing of any hospital's tables.

## Fix
- A hospital keeps 64 MiB of features in memory, for all its tables and all their copies. A table that does not fit goes, as it is read, into a file with no name in the data folder, as large images do.
  With proofs, so do its integers and the values that those stand for.
- A sandbox reads one batch of that file at a time, and the run's slot allows for it. The hospital maps the file, so the commitment, proofs, training and the search for shared patients use the same code on the same values.
  It lets go of the pages that it has read, which the system's cache keeps while it has room.
- The process that reads Parquet passes the features on as it goes, and no longer holds the file. It holds a row group's dictionaries, so one of over 33 million cells is refused if it has over 128 columns. Only a group's first 262,144 rows count.

The two hospitals above now take 62 and 85 MiB to read their records, 153 and 157 at rest, and 810 and 797 with the forest. The largest row groups that are allowed, of 2,000 doubles from pyarrow, took their reader to 684 MiB.
What is kept of each record beside its features still grows: [R96](R96-millions-of-records.md).

## Tests
`e2e.TestTheLargestForestLeavesAHospitalWithManyWideRecordsWithinItsMemory` lost its mark, and its body became a function that R96's test shares. `records.TestARowGroupThatWouldFillAHospitalIsRefused` was seen to fail without the refusal.
`hospital.TestATableOnDiskEnrolsAndCountsAsOneInMemoryDoes`, `hospital.TestATableThatCannotBeWrittenIsRefused` and the others in `records/overflow_test.go` are of the new parts, and were not run without them.
A build that kept every table on disk passed twelve tests on real nodes, of proofs, training, audits, shared patients and runs in parts. No large table was run with proofs.

## Cost
- Such a table lies unencrypted in the data folder while the node runs, and the documents say so. It takes 4 bytes for each value, or 12 with proofs, and is refused if the disk has no room.
- A disk that fails while the hospital reads its mapping ends the process.
- Each slot on such a table is a nanosecond and a half longer for each value. The time that reading really takes was not measured.
- A wide Parquet file with very large row groups must be saved again, with smaller ones or as CSV. That changes nothing that is enrolled.

## What was tried and failed
Taking the tables out of the heavy models' 640 MiB would not help, since this model was alone. A hospital that refused the model would hold up an honest score, and one that refused the table would shut out honest records.
Passing the features on was not enough for Parquet: a row group of 100,000 by 2,000 still took its reader to 1,858 MiB, where it takes 3,644 without that.
