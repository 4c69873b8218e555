# U7: durations and dates in a series became ticks

**Status:** fixed

**Found by:** an independent test of the converter.

## How it showed
An hour in a patient's DataFrame became 3,600, 3.6 × 10⁹ or 3.6 × 10¹².

## Cause
The frame was cast to floats before its types were looked at.

## Fix
Each column must hold numbers or truth values. Two like faults went with it: a masked array lost its mask, and a list of numbers that began with `None` lost its gaps. Both now give NaN.

## Cost
Numbers that are held as text are refused too.

## Tests
`test_nothing_is_cast_to_a_number_in_silence` was seen to fail without the fix.
