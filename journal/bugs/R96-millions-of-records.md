# R96: millions of records and a heavy model take a hospital past 1 GiB

**Status:** fixed in pass 3

**Found by:** the work on the fix of R91.

## How it showed
It is what [R91](R91-wide-tables-fill-a-hospital.md)'s fix leaves. A real hospital had records of four features with ids, one label and no proofs. A team sent nearly the largest forest to another challenge.
Each line is one run, in MiB, with the sandboxes. Each delivered its report.

| records | while reading them | at rest | with the forest |
| --- | --- | --- | --- |
| 3 million | 357 | 319 | 973 |
| 6 million | 502 | 388 | 1,017 |
| 12 million | 935 | 623 | 1,270 |

By reading, proofs, subgroups, many tables or several heavy models bring that limit down. No team can add records.

## Cause
Only the features went to disk. Ids, labels and each record's kinds took some 40 bytes for each record, and a run's predictions came on top.
By reading, so did the features as the prover packs them, and a map of all a set's records whenever it was compared with another.

## Fix
- Once a set has its commitment, its labels, kinds and the hashes of its ids go into files with no name, as a large table's features do, unless they take under 4 MiB. So do its packed features.
- A run's predictions count with its model, so runs on millions of records share the heavy memory.
- A set on which one run's predictions could pass 128 MiB is refused, with the `heavy_models_mib` that would allow it. That is 14.9 million records with one table, or 466,000 with 32. With proofs and one table the rules' own limit of 4.2 million comes first.
  It is judged alone, so listing one set never shuts another out. The workloads' largest has 467,000 records and one table.
- Two sets are compared in parts of about 700,000 records, and the search for repeated ids keeps 8 bytes for each.

The hospital with 12 million records now took 808 MiB to read them, 169 at rest, and no more than 809 with the forest.

## Tests
`e2e.TestTheLargestForestLeavesAHospitalWithMillionsOfRecordsWithinItsMemory` lost its mark, and is otherwise as it was. `hospital.TestManyRecordsIDsAndLabelsAreKeptOnDiskAndStayTheSame` was seen to fail without the fix.
`hospital.TestASetWhosePredictionsAloneAreTooLargeIsRefusedUntilMemoryIsGranted` and `records.TestSetsCompareAlikeInAnyNumberOfPartsAndByTheHashesOfTheirIDs` are of the new parts. The refusal was not run on a real node.

## Cost
- Those labels and hashes lie unencrypted in the data folder while the node runs, and a set is refused if the disk has no room for them. An id that can be guessed can be found from its hash.
- With over 5 million predictions, every model is heavy, and can wait for other heavy ones.
- Each part of a comparison goes through both sets, so its time grows with the square of a set beyond 700,000. That was not timed.

## What was tried and failed
A refusal alone was thought through. Two sets of 400,000 had already made 970 MiB, so it would have had to refuse sets of the required size.
Reading still holds a whole set's ids and labels. If the operator lists millions of records while a heavy model runs, the two add up, as with a wide Parquet file. No team can bring a reading about.

## Attempts to break the fix
By its author only, on real nodes, once each. Neither found anything.
- Five hospitals with 600,000 to 7 million records ran six models on those, while the largest forest ran in another challenge. All six scores were exact, no score left a hospital out, and the largest reached 797 MiB.
- A build that kept every set's columns on disk, and compared sets in parts of 40 records, passed 20 tests of `e2e`, among them those of proofs, subgroups, every kind of target, training, images, audits and shared patients.

No set of millions was run with proofs, and the time that proofs lose to reading their packs from the system's cache was not measured.

A hostile reading by another, later in pass 3, found no bug. Each run was made once, on four cores of a busy machine.
- A real hospital with 2^22 records, the most that can be proved, and two with 800,000 gave two proved scores and one that was not. All were exact, and it reached 380 MiB. A kill left no scratch file.
- One with 15 million was refused, and told to set 644. With that it enrolled, and three scores were exact. Reading took it to 888 MiB.
- Counting took 57 to 61 ns for each record with the kinds on disk, and 54 to 61 from memory, whether one label in 50 was ill or one in two. The kinds are read in order, so the page faults do not depend on them. Proofs were not timed in this way.
- By reading, every use of a mapped column keeps its set alive, and nothing asks for the ids once they are hashes. A kill between making a scratch file and removing its name leaves an empty file.
- No workload is refused: the largest set, in `shapes.json`, has 1.03 million records and one table. The marked test lost only its mark. All of package `hospital` passed with `-race`.

A disk that fails under a mapping was not tried. It ends the process, as it does for tables.
