# F803: leads that only a record's later segments name are not compared

**Status:** fixed

**Found by:** an independent attempt to break the fix of F771.

## How it shows
A WFDB record with a fixed layout, whose first segment names no signals, is converted beside one that has its leads in another order.

## Cause
The check takes the names from the joined record, which has the first segment's.

## Fix
A signal takes its name from any segment that has one, and is then picked by it.

## Cost
None.

## Tests
`test_names_that_only_later_segments_have_count`.
