# R164: reading a wide Parquet file beside a heavy model takes a hospital past 1 GiB

**Status:** fixed in pass 3

**Found by:** the work on the fix of R91.

## How it showed
[R91](R91-wide-tables-fill-a-hospital.md) left it by arithmetic. A team sent a real hospital three of nearly the largest forests. Meanwhile its operator put a file of 48,000 by 2,000 doubles in place of another challenge's table.
That came from pyarrow, in row groups of 16,000, which are nearly the largest that are allowed. The hospital reached 1,313 MiB with its children, and delivered all three reports.
No team can make a hospital read a file, and its guide asks for 2 GiB. A file that is refused is read again and again, so it meets any heavy model that comes.

## Cause
A reader holds a page and a dictionary of every column, which can take 684 MiB. One model may take 832.

## Fix
A hospital's reader *stages* a row group of over 2 million cells, and any of over 2,048 columns. It decodes one feature's column at a time into a file with no name in the data folder, and then goes along the rows of that.
A bad cell is staged as its fault, so errors are listed as before. R91's refusal of large row groups is gone.

What is left of the reader's memory is mostly the file's footer, which describes every column of every row group: 100 groups of 2,000 columns took 244 MiB. So a hospital refuses a footer of over 8 MiB.

These files came from pyarrow, and were read once each. Staging gave the values that were written, in the first five, where that was compared.

| rows by columns | row groups | the reader's MiB, not staged | now |
| --- | --- | --- | --- |
| 16,000 by 2,000 doubles | 1 | 479 | 29 |
| 20,000 by 2,000 bits, which were refused | 1 | 238 | 28 |
| 60,000 by 600 doubles, which were refused | 1 | 414 | 23 |
| 300,000 by 126 doubles | 1 | 199 | 23 |
| 1.1 million by 13 doubles | 2 | 52 | 43 |
| 2,000 by 8,192 doubles, with nearly the largest footer | 8 | 276 | 128 |
| 35,000 by 2,000 doubles, with nearly the largest footer, in groups just too small to stage | 34 | | 158 |

By arithmetic, the last and the heaviest model make 992 MiB. The ids and labels of millions of records still come on top while they are read, as [R96](R96-millions-of-records.md) says.

## Tests
`e2e.TestAWideParquetFileBesideAHeavyModelLeavesAHospitalWithinItsMemory` lost its mark, and has the same records, forest and limit. It was stopped at 1,043 MiB without staging, and reached 879 with it.
`records.TestAStagedRowGroupGivesTheSameTableAndTheSameFaults` was seen to fail without staging. `records.TestARowGroupThatCannotFitIsNotStagedAtAll` and `records.TestAFooterThatWouldFillAHospitalIsRefused` are of the new parts.
R91's test of the refusal of large row groups went with that refusal.

## Cost
- One row group's features lie unencrypted in the data folder while they are read, even if the table then fits in memory. They take 4 bytes each, and the table is refused if that would leave under 16 MiB.
- The wide tables of doubles took two to three times the processor time to read, on a busy machine.
- A file with over some 70,000 columns in all its row groups together must be saved again, with larger groups or as CSV. It was read before.

## What was tried and failed
Three other ways were thought through. If the reader took its turn at the heavy memory, a refused file would end a run that has overrun at each reading, and that run would never finish.
If it went last, a team's models could keep a hospital from its records in another challenge. Row groups small enough to fit beside the largest model would shut out ordinary files from pandas.

## Attempts to break the fix
Only by its author so far. The footer and the very wide, short groups were found that way. A build that staged every row group passed the other tests of `records`, among them those of damaged files and bombs.
With R130's small disk and a Parquet file in place of its CSV, a real hospital refused the table for want of room to stage it, and went on scoring its other challenge.

A hostile reading then compared 404 random files with the values that were written, and with the reader before the fix. 322 were staged. They came from pyarrow, polars, DuckDB and fastparquet, with 7 to 2,100 features.
They had numbers of each width, truth values, text, categories, nulls, nested columns that are not used, dictionary, plain, delta and split encodings, both versions of pages, six compressions, and empty and uneven row groups on both sides of the threshold.
Staging changed no value, label, id or list of bad cells. The error for a damaged page of a staged column has no row.
Four of DuckDB's files were misread by both readers, which is [W380](W380-duckdb-deltas-read-as-other-numbers.md). It also found [R230](R230-a-wide-file-from-pandas-refused.md), [R231](R231-a-long-narrow-row-group.md) and [R232](R232-an-error-quotes-a-parquet-cell.md).
R230 lets some footers have 16 MiB.

- 163 files with bytes changed at random were refused by both readers or read alike, in under a second and 133 MiB. A file of 0.8 MB that holds 360 million nulls was refused before anything was staged.
- A disk that would be left with under 16 MiB, and one that is read-only, each gave a refusal that names the data folder. So a recount on a read-only copy of that folder is now refused for a large row group too.
- By reading, only a hospital's node and its recount stage, and only in the data folder, which its systemd unit may write. No other command does, and neither Windows nor macOS was run.
- The test that was removed held a refusal that is gone. A file of its shape, 16,778 by 2,000 bits, is now read rightly. The three new tests check values, faults and the two new refusals, and none measures memory.
  The end-to-end test does, with its limit unchanged. So together they are as strict.
