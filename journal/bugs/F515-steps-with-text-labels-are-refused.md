# F515: the converter refused series whose steps were labelled by text

**Status:** fixed

**Found by:** an independent attempt to break the fixes of F341 and F424.

## How it showed
Rows that were named for the kind of visit were refused, where version 2 scored them rightly.

## Cause
F424's fix took any named rows for channels.

## Fix
Rows are channels only if the columns have no names, and no label comes twice.

## Cost
None.

## Tests
`test_a_series_keeps_its_channels_in_order` was seen to fail without the fix.
