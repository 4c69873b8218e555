# R250: a sample in CSV or .npz could hold a hospital up for minutes

**Status:** fixed in pass 4

**Found by:** an independent attempt to break the fix of R240.

## How it showed
In an attempt on [R240](R240-a-sample-that-takes-an-hour.md), whose limit is only for Parquet, and whose fix did not bring it. A hospital enrols in nothing else while it reads a sample.
Small files were read with `records.Load`, on busy cores, and no hospital was run. The last column is worked out from those.

| sample | processor time | for the largest |
| --- | --- | --- |
| wrong labels, in a challenge with 100 long names of classes | 117 µs a cell | 6 minutes, from an `.npz` file of 9 kB |
| subnormal doubles as a target's numbers, in `.npz` | 22 µs a cell | 4 minutes |
| labels padded to 999 characters, in arrays that share their bytes | 35 µs a cell, for one array | 25 s for each target |
| 8,192 features at the end of a header of 100,000 empty names | 1.2 s | 50 s, and twice that with no label |

## Cause
The classes were listed anew for each wrong label, and the header was searched anew for each column. Go parses a subnormal number slowly. The entries of a zip file can point at the same bytes.

## Fix
- The error for a wrong label is made once, and the header is gone through once.
- An `.npz` file is refused if its entries have more bytes than it has, or if a label, id or subgroup is a subnormal double, which is below 2.3e-308.

## Tests
`records.TestTheClassesAreNotListedAgainForEachWrongLabel`, `records.TestColumnsAreFoundInOnePassOverTheHeader`, `records.TestArraysThatShareTheirBytesAreRefused` and `records.TestASubnormalDoubleIsNoLabel`.
Each was seen to fail without its fix. The largest files of the first and last rows then took 1.5 s and 0.9 s, and the file of the second was refused at once.

## Cost
Those refusals are of a hospital's own file too. These formats have since been given the limit of R240. By the same sums, padded labels can take 25 s, tiny normal doubles up to a minute,
and subnormal numbers in CSV 13 s. That is of the order of what Parquet is allowed.

## What was tried and failed
A limit by the clock was weighed, and would refuse honest samples on a busy machine. A process for each format would be a change of design.

## Attempts to break the fix
By its author, with those files.
A hostile reading found nothing. All of 74 honest files from NumPy's `savez` and `savez_compressed` loaded: plain, zip64 and written to a pipe, of 1 to 20,000 records, with six types of label,
an empty array and a subnormal feature. No file of 4 GB was made, and the times were not measured again.
