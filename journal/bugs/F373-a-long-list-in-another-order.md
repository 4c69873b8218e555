# F373: a long list of withdrawals that is entered again never satisfies the memo

**Status:** fixed

**Found by:** a reading of the code, and then reproduced by its test.

## How it showed
With over 96 patients in the memo, a list that had a new patient before them was refused, though it had them all.

## Cause
The list's first lines were taken to be in the memo.

## Fix
Each stretch of 192 lines is tried as the one with the newer patients. So any order passes up to 192 lines. In a longer list, the newer patients must be at its end or within 96 lines of each other.

## Cost
A wrong list passes with a chance of 2⁻⁶⁴ for each 96 lines.

## Tests
`enrolment.TestAMemoMissesAnyOnePatientOfALongList`.
