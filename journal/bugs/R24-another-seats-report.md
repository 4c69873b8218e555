# R24: a liar could keep members from fetching a report that they had missed

**Status:** fixed in pass 1

## How it showed
A hostile reading of R2's fix found it. A liar vouches first for a seat, and names the report of another seat. A member that held that report
never fetched the seat's true one. In a test, that then never reached a quorum.

## Cause
A member wants only the rivals before the first that it holds, and it looked that up by the hash alone.

## Fix
A report that it holds for another seat is passed over.

## Tests
`tallies.TestAnotherSeatsReportHidesNoGoodOne`, which failed without the fix.

## Cost
None.

## What was tried and failed
Nothing.
