# F515: the converter refused series whose steps were labelled by text

**Status:** fixed

**Found by:** an independent attempt to break the fixes of F341 and F424.

## How it showed
Rows that were named for the kind of visit were refused, where version 2 scored them rightly.

## Cause
F424's fix took any named rows for channels.

## Fix
Rows are steps if a label comes twice. The first fix also went by the columns, which caused [F560](F560-names-on-both-sides-scramble-channels.md).

## Cost
Named steps that no patient has twice cannot be told from channels, and are still refused if their order differs. The error says to give arrays.

## Tests
`test_a_series_keeps_its_channels_in_order` was seen to fail without the fix.
