# U10: an array that NumPy saved transposed was refused

**Status:** fixed

**Found by:** an independent test of the converter.

## How it showed
Outside a bundle, any array in Fortran order was refused, though `x.T` and a DataFrame's values are saved so.

## Cause
The reader takes one record at a time.

## Fix
Such an array is held whole, and read in C order.

## Cost
One of over 128 MiB is still refused, with the call that converts it, so that a small compressed file cannot fill the memory.

## Tests
`records.TestImages` wanted the refusal, and now wants each value. It was seen to fail without the fix.
