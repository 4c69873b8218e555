# W450: the interval for the time 0 was taken from a heap

**Status:** fixed in pass 4

**Found by:** a hostile reading of the fix of W252.

## How it showed
In a made-up study with deaths on the first day, and a fifth of the times on a late visit, 48 of 86 C-indices in the table for four subgroups were wrong, by about 0.01. Before that pass's fix of [W252](W252-only-some-times-are-of-visits.md), none of 120 was.

## Cause
That fix gives the time 0 an interval to itself, and made room by joining the last two. One of those can be a heap that was set apart, whose ties a table then took for pairs in unknown order.

## Fix
The two neighbours with the fewest of the sample's records are joined.

## Tests
`challenge.TestRoomForTheTimeZeroIsNotTakenFromAHeap` was seen to fail without the fix.

## Cost
Such a file gives another grid than it did. No figures were lost on the whole.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author: the study above has no wrong figure of 120. On 3,303 fresh studies of kinds that can have times of 0, 46 of 5,554 figures were wrong before W252's fix, 2 of 5,048 with it, and none of 5,094 now.
A hostile reading found nothing. On 300,000 random grids of 2 to 31 steps, the result always rose from 0 to the same end, in no more intervals than steps. No C-index was measured again.
