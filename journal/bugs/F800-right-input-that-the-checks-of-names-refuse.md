# F800: the checks of channels and of features' names refuse some right input

**Status:** open

**Found by:** an independent attempt to break the fixes of F770 to F773.

## How it shows
Version 2 took each of these.

| id | what is refused | since the fix of |
| --- | --- | --- |
| F800 | A WFDB record whose layout lists a signal that no segment has. The error gives it the unit mV. | F741 |
| F801 | Tables indexed by encounter and hour, if one encounter is in two rows. | F743 |
| F802 | A pipeline that was fitted on an array and reorders scikit-learn's own `x0`, `x1`, ..., if the challenge's features are `X1`, `X2`, ... | F773 |
| F804 | A list of recordings for each lead, if the lists' lengths differ between patients. | F741 |

## Why it is open
They were found too late to test a fix. The bugs that those checks stop gave wrong scores, so the checks stay. For the first, taking the unit from the layout passed the channels' tests in a trial.

## Tests
F802's test is marked. The other three went with the guesses at channels, and `test_channels.py` has their cases. Records that each hold another lead must be given as arrays.
