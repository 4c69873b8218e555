# F516: the converter still scrambled some channels

**Status:** fixed

**Found by:** an independent attempt to break the fixes of F341 and F424.

## How it showed
0.700 was published for 0.956, for a tuple of Series in two orders, and for item ids that differed between patients.

## Cause
Tuples were not looked into, and numbers were held to an order only among equal sets.

## Fix
A tuple is read as a list. Numbers may shift only if all rise by one step, as times do. Otherwise each has one place, as a name has.

## Cost
Uneven times as columns must be given as arrays. Rows that are item ids are still taken for steps.

## Tests
`test_a_series_keeps_its_channels_in_order` was seen to fail without the fix.
