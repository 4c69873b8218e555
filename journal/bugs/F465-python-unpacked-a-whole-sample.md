# F465: Python unpacked a zipped sample without a limit

**Status:** fixed

**Found by:** reading the fixes of T2 and T4.

## How it showed
With two arrays of 12 values, `sample()` unpacked 40 MiB from an archive of 40 kB. One of 4 MiB could fill gigabytes of a team's disk.

## Cause
The program reads only the files that the table names, and within its limits. Python then unpacked every entry.

## Fix
Python reads the named files straight from the archive, as far as the program has, and writes nothing.

## Cost
None.

## Tests
`test_a_zipped_sample_is_unpacked_no_further_than_the_program_read_it` was seen to fail without the fix.
