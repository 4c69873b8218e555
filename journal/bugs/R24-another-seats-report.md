# R24: a liar could keep members from fetching a report that they had missed

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of R2.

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

## Attempts to break the fix
By reading only. A liar that names a report of another tally, or one of another seat that the member lacks, delays the next rival by 2 s and uses its own slots.
What is fetched is taken for the seat that signed it, under that hospital's own bounds. Accusations are not looked up by hash. Nothing was found.
