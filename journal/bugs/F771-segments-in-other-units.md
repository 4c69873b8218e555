# F771: the converter joined a WFDB record's segments that differ in their units

**Status:** fixed

**Found by:** an independent test of the fix of [F741](F741-wfdb-records-with-other-leads.md).

## How it showed
A record with one segment in mV and one in µV gave 1 and then 1,000 for the same voltage. With a fixed layout, a segment whose leads were in another order was joined by place.

## Cause
The library joins segments as they are, and only the joined record's header was checked.

## Fix
Each segment's header is read. A signal has one unit in all, and in a fixed layout one place. That unit is the one compared between patients.

## Cost
One unit in two spellings, or one lead under two names in a fixed layout, is refused. The error says to mend the headers or give an array.

## Tests
`test_a_records_segments_agree` was seen to fail without the fix, in its four cases of wrong records.
