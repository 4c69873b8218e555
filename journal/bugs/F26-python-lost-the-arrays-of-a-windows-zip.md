# F26: Python gave None for the arrays of a sample that Windows had zipped

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
All 60 scans were None, with no error.

## Cause
The names in the archive had backslashes, and a file that was not found was taken for a gap.

## Fix
Names are unpacked as the program reads them, and a file that is not found is an error.

## Cost
None.

## Tests
`test_a_sample_that_windows_zipped_keeps_its_arrays` was seen to fail without the fix.
