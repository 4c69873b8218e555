# F424: the converter scrambled channels that were not columns named by text

**Status:** fixed

**Found by:** an independent attempt to break the fixes of conversions.

## How it showed
With columns named by item ids in two orders, 0.700 was published for 0.956. Tables whose columns were times, as text, were wrongly refused.

## Cause
The fix of F313 looked only at columns whose names are text.

## Fix
The same columns in another order are refused whatever their labels, and so are named rows, Series and lists of them. A place among the columns has one name, in any case. Times and numbers may shift.

## Cost
Tables that name one channel in two ways must be given one name.

## Tests
`test_a_series_keeps_its_channels_in_order` was seen to fail without the fix.
