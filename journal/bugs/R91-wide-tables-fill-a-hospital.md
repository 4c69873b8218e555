# R91: a large table and a heavy model take a hospital past 1 GiB

**Status:** open. A hospital keeps its tables in memory, outside every bound, so with some 200 MiB of them one team's largest model takes it past 1 GiB.

## How it showed
[R43](R43-the-largest-models-fill-a-hospital.md) left it by arithmetic. Under any attack a hospital is to stay under 1 GiB, and its guide asked for 2 GiB whatever its records.
A real hospital had a table of 2,000 features in one challenge, with no proofs. A team sent nearly the largest forest to another. Each line is one run, in MiB, with the sandboxes.

| records | their features | while reading them | at rest | with the forest |
| --- | --- | --- | --- | --- |
| 40,000 | 305 | 711 | 452 | 1,094 |
| 150,000 | 1,144 | 2,609 | 1,305 | no higher than while reading |

Both delivered their reports. No team can make the tables larger, and a hospital that has the memory comes to no harm.

## Cause
A table is read whole into the heap, and then copied into memory that the sandboxes share. By reading, a challenge with proofs keeps three copies. Admission lets one model take 832 MiB, and knows nothing of any hospital's tables.

## Fix
None yet. Large tables would have to be kept on disk, as large images are, also for proofs, training and the search for shared patients. The guide now says how much memory tables take.

## Tests
`e2e.TestTheLargestForestLeavesAHospitalWithManyWideRecordsWithinItsMemory` is marked.

## Cost
None.

## What was tried and failed
No fix was built. Taking the tables out of the heavy models' 640 MiB would not help, since this model was alone. A hospital that refused the model would hold up an honest score, and one that refused the table would shut out honest records.
