# R110: a report that was slow to come kept the room for sums

**Status:** fixed in pass 2

**Found by:** an independent attempt to break the fix of R100.

## How it showed
An attempt to break the fix of [R100](R100-running-totals-outside-the-budget.md) found it. In a test of one member's worker, a tally that took the whole room lacked a report, whose fetch never ended.
The member then made no share of any other tally that lacked one. A real fetch that gets nothing ends after 10 s and is tried again, so each such tally would cost the others that long, over and over. It was not run against a process.

## Cause
A sum fetched its missing reports while it was in the room. A tally with noise and some thousands of counts takes all of that.

## Fix
The reports are fetched to the disk first, and the room is entered only to check and add them.

## Tests
`tallies.TestTalliesThatCannotBeDecryptedHoldUpNoOther` was seen to fail without the fix.

## Cost
A tally's fetches no longer overlap its checks, and each fetched report is read back from the disk. That was not timed.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author. A report is now stored before its check, but only under a hash in the seal, and it is summed only after that check. One that the disk has damaged since it was last read is still fetched in the room, for one try.
All tallies still share 64 slots for fetches, as they did before R100, so as many reports that nobody gives delay the others.

A hostile reading found that those slots also held up sums in the room, which is [R121](R121-fetches-keep-the-slots-of-sums.md). By reading, a fetched report is synced before any share of its sum is made.
