# P920: a slot had no time for blank records

**Status:** fixed.

**Found by:** reading, in an attack as a team on padding.

## How it showed
Padding runs a blank record before one real one in 16, on the same thread, and the slot counted only the real ones. With no more patients than cores it had time for one call, and a thread made two.
A model that took three quarters of its cost would then miss the slot, and be timed by its extensions. That was not tried on nodes.

## Fix
The slot, the tier and the limit on a run count the blank records. Withdrawn records were always counted, since a model still runs on them.

## Tests
`worker.TestASlotAllowsForTheBlankRecordsOfPadding` fails without the fix.
