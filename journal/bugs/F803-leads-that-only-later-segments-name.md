# F803: leads that only a record's later segments name are not compared

**Status:** open

**Found by:** an independent attempt to break the fix of F771.

## How it shows
A WFDB record with a fixed layout, whose first segment names no signals, is converted beside one that has its leads in another order.

## Cause
The check takes the names from the joined record, which has the first segment's.

## Why it is open
It was found too late to test a fix. One is in sight: `_formats` can take each missing name from a later segment. That passed the channels' tests in a trial.

## Tests
`test_names_that_only_later_segments_have_are_compared` is marked.
