# R91: a large table and a heavy model take a hospital past 1 GiB

**Status:** fixed

**Found by:** an attempt to break the fix of R43.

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
`e2e.TestTheLargestForestLeavesAHospitalWithManyWideRecordsWithinItsMemory` lost its mark, and its body became a function that R96's test shares. A test of the refusal was seen to fail without it. Both went with [R164](R164-a-parquet-reader-beside-a-heavy-model.md)'s fix.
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

## Attempts to break the fix
One worked, and is fixed: a table that the disk had no room for stopped the whole hospital ([R130](R130-a-table-fills-the-disk.md)). These did not:
- **Memory against disk.** 76 random tables had the same commitments, values and overlaps in both, and 212 models the same counts. They were CSV and Parquet, of 1 to 257 features, with missing values, subgroups and proofs.
  Several targets, training and amendments were only read: they use the same slices.
- **Large tables with proofs.** Tables of up to 40,000 by 2,000 gave the same commitments to features and results. Proofs on every one of 3,500 by 2,000 were accepted from both.
  Two real hospitals kept 1.5 million records each on disk, one from CSV and one from Parquet. With subgroups and a restart, two proved models and two others had exact scores.
- **Leaks.** Eight loads, six of them to disk, left no descriptor, mapping or allowance taken once they were collected. A table that is replaced counts twice until then, so the new one may go to disk.
- **Parquet as pandas writes it by default.** 20,000 by 2,000 bits, 200,000 by 200 integers and 60,000 by 600 doubles were refused, as the cost says, though the first is a file of 6 MB.
  Each was read once it was saved with the row groups that the message names. 1.1 million by 126 was read as it was.
- **Time.** From the system's cache, a sandbox took 0.3 to 1.5 ns more of processor time for each value, with 1 and 16 threads, and stayed within its bound. A proof's commitment took up to 0.8 ns more, for which its slot does not allow.
  By reading, neither depends on what the records hold. A slow disk with a cold cache was not tried: it would lengthen the slot, as other programs do.
- **By reading,** a child gets only a read-only descriptor of the values that it saw before, and can neither reopen nor shorten that file. The systemd unit allows the folder and every call.
  The privacy officer's page spoke only of large tables, though a small one goes to disk once others have taken the 64 MiB. It now says so.

The reader of a wide Parquet file came on top of a heavy model, if the operator listed that file while the model ran: [R164](R164-a-parquet-reader-beside-a-heavy-model.md), whose fix reads large row groups too.

**An independent check of the changed test** found it as strict as before. It lost only its mark, and has the same records, seed, forest and limit.

## A disk that fails under the mapping
A table's file was cut short under its mapping, which gives the same signal as a page that cannot be read. Counting on it crashed the process with SIGBUS. No real disk was made to fail.

A node, worker or command now says that the disk has failed, and exits with status 1. Its next start makes the copy again. The exit is from the signal's handler, so it covers every reader, and leaves the folder as a kill would.
To return an error, every goroutine that reads a set would have to recover from the fault. To go on with a page of zeros could hide an overlap of two sets. A prover's end was already an error that its node tries again.

`recordset.TestATableThatCannotBeReadStopsTheProcessInPlainWords` replaces the marked test. It has the same fault, and asks for that stop where the other asked for an error.
