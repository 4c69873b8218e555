# F800: the checks of channels and of features' names refuse some right input

**Status:** fixed

**Found by:** an independent attempt to break the fixes of F770 to F773.

## How it shows
Version 2 took each of these.

| id | what is refused | since the fix of |
| --- | --- | --- |
| F800 | A WFDB record whose layout lists a signal that no segment has. The error gives it the unit mV. | F741 |
| F801 | Tables indexed by encounter and hour, if one encounter is in two rows. | F743 |
| F802 | A pipeline that was fitted on an array and reorders scikit-learn's own `x0`, `x1`, ..., if the challenge's features are `X1`, `X2`, ... | F773 |
| F804 | A list of recordings for each lead, if the lists' lengths differ between patients. | F741 |

## Fix
The guesses went. An operator names the channels, and a team names an array's columns.

## Tests
`test_an_arrays_order_is_not_assumed` has F802, and `test_channels.py` the other three. Records that each hold another lead must be given as arrays.
