# X193: a clock that was ahead put the next scrub off by as much

**Status:** fixed in pass 4

**Found by:** an independent test of the operator's tools, by reading.

## How it showed
Blobs are read every six hours. If a reading ended while the clock was a year ahead, the next would come a year late. It was not run on real nodes.

## Cause
The time of the next scrub is saved by the wall clock.

## Fix
One that is further off than six hours is due.

## Tests
The last case of `blobs.TestAStartReadsOnlyTheNewestBlobsAndAScrubAllOfThem`, seen to fail without the fix.

## Cost
A clock that is set back can bring one scrub early.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt started a real node on saved progress that had been edited. A scrub that was a year off ran at once, and one that was an hour off kept its time.
