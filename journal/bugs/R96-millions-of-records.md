# R96: millions of records and a heavy model take a hospital past 1 GiB

**Status:** open. A hospital keeps each record's id and labels in memory, so with over 6 million records one team's largest model takes it past 1 GiB.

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
Only the features go to disk. Ids, labels and each record's kinds take some 40 bytes for each record, and a run's predictions come on top.

## Fix
None yet.

## Tests
`e2e.TestTheLargestForestLeavesAHospitalWithMillionsOfRecordsWithinItsMemory` is marked.

## Cost
None.

## What was tried and failed
No fix was built. By arithmetic, a refusal that allowed for eight runs at once in 32 tables would shut out sets of 50,000 records. One that did not would not keep the bound.
