# R164: reading a wide Parquet file beside a heavy model takes a hospital past 1 GiB

**Status:** open. The process that reads the file takes no part of the memory that heavy models share.

## How it showed
[R91](R91-wide-tables-fill-a-hospital.md) left it by arithmetic. A team sent a real hospital three of nearly the largest forests. Meanwhile its operator put a file of 48,000 by 2,000 doubles in place of another challenge's table.
That came from pyarrow, in row groups of 16,000, which are nearly the largest that are allowed. The hospital reached 1,313 MiB with its children, and delivered all three reports.
No team can make a hospital read a file, and its guide asks for 2 GiB. A file that is refused is read again and again, so it meets any heavy model that comes.

## Cause
A reader holds a page and a dictionary of every column, which can take 684 MiB. One model may take 832.

## Fix
None yet. CSV needs no such reader.

## Tests
`e2e.TestAWideParquetFileBesideAHeavyModelLeavesAHospitalWithinItsMemory` is marked.

## Cost
None.

## What was tried and failed
No fix was built. If the reader took its turn at that memory, a refused file would end a run that has overrun at each reading, and that run would never finish.
If it went last, a team's models could keep a hospital from its records in another challenge. Row groups small enough to fit beside the largest model would shut out ordinary files from pandas.
