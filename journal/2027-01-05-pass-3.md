# Correctness, pass 3

This is the third of four passes, and the last in which a design may change. It made a real attempt at each bug that [pass 2](2027-01-05-pass-2.md) had left with a fix to try, attacked the system afresh, and then had each batch of its own fixes attacked.
Each bug has a file in [bugs](bugs), and those that are open are the README's [known issues](../README.md#known-issues). In all, 38 were fixed, of which 36 were found in this pass. There are 27 open, where there were 25.

## What became of the 25

| | |
| --- | --- |
| fixed | P134, R96 |
| narrowed, and still open | P101 and P135, by [a record of restores on the ledger](2027-01-05-restores.md); R101, W43, W134, W173, W222, W243, W252 |
| tried, and as they were | S131, W97, W242; W291, whose fix was undone, since it gave a wrong figure |
| only argued again | L11, L102, L133, L142, P142, W31 |
| not taken up | P9, P80, S10, S16 |

W252 proved larger than it was said to be, up to 0.028, before it was narrowed. W134 was called fixed for a while, until fresh seeds showed that it was not.

## What was new

- Three liars' junk entries stopped all scores (R161), and one member's silent connections kept the others from linking (L171). Both are within the promised faults.
- The time of a round of training showed what each hospital's records held (P170).
- Some integers in Parquet files from DuckDB were silently read as other numbers (W380). Ties took an average precision 0.02 off (W344).
- Restored members could fork the ledger while they took a late backup's blocks (L202).

Four are open. R163 is a liar's refused entries on the disk, and W402 an integer model that ties what its file ranks. L201 and L210 follow a restore against the guide's order: honest members go on record, or wait until their operators start again from the newer folder.

## Fixes that broke something

| the fix of | brought or left | and the fix of that |
| --- | --- | --- |
| R101, a shorter queue | S150, a few teams shut the rest out; R180 | left S160 |
| P170, padded rounds | P190, P191 | raised the estimate of a proof, which showed P230 and brought P231 |
| P101, restores on the ledger | P210, P211 | |
| W291, more weight for trees | W340, W343; it was undone | |
| W222 and W243 | W341, W342 | |
| W344, a moved heap | W400; it showed W401 | |
| R164, Parquet by columns | R230, R231 | |

## What has a fix left to try

W252 is the only wrong answer whose file names a remedy that was not built. L210, P142, R101 and R163 have remedies that were worked through, or built and not kept. Each of those would change a design.
X140, W410 and the last refusals of W252 have had a second reading, and little more.

## What the fixes cost

Each bug's file has its own cost. None of this pass was timed against the last. These are the costs that users will meet.

- More figures are left out in small tables, above all with subgroups: [seven that tests had asked for](2027-01-05-new-user.md) are given up. The organiser is warned of such a table.
- A time on visits is refused with a small sample, or with a grid by hand that does not set the visits apart. That refuses about 65 right figures for each wrong one.
- With exact counts, a lone number has 100 by 100 counts, and a lone label has 128 bins if its sample has under 300 records.
- A challenge with 988 hospitals queues 253 first scores, and not 2,000. One with 40 is as it was.
- A gradient takes up to three times as long, and proofs on wide records or large tables have longer slots.
- A hospital with over 14 million records must raise `heavy_models_mib`. Wide Parquet files take two to three times the processor time to read, and pandas' default ones are no longer refused.

The rules and formats changed in place again, and the golden ledger was made again.

## Other runs

| run | commit | result |
| --- | --- | --- |
| `desk-private-faults.json`, on 30 cores | f77ffbc | passed: 382 of 382 scored, nothing wrong or lost, and drained 31 s after the last fault. A member took 928 MiB |
| `make test` on two cores | f77ffbc | passed, in 137 minutes |
| `make test`, at a load of up to 400 | 36bff90 | passed, in 42 minutes |
| `make test` on busy cores | 0ea0b0e | **failed** one test, by a race of its own: [C21](bugs/C21-a-race-with-the-handover.md) |
| `make provable` | before 9f35345 | 123 of 124 proved, with 26 of 26 on each table. The other is W97 |
| `make demo`, and `make test-final` with seed 3590926910 | 9d23a99 | passed |
| 3,000 fresh worlds of `mixed`, from seed 308165230716 | 0ea0b0e | **one failed**, by a fault of the driver: [C20](bugs/C20-a-driver-that-gave-up-too-soon.md) |
| 3,000 more, from seed 755256658698, on the final rules and with the first form of C20's fix | d6cc04b | held |
| the outside check, all 85 scenarios with a fresh seed | de451f1, after which only the words of one refusal changed | all held |
| an attack on consensus with 12 members, seed 2216913147, at a load of 337 | before 367eb62 | **failed**, with 55 pending and nothing wrong or lost, while its driver froze for 14 s. It passed three times since. We infer starvation, and keep it |

[The outside check](2027-01-05-outside-check.md) has its own table. Not run in this pass: `wide.json` and the whole of `make test-planted`. Never run: `wide-burst.json` and the rush.

`make test` had grown to 31 minutes on an idle machine of 32 cores. Python's tests and the examples now run beside the end-to-end tests there. No test changed for that.
