# L80: each restart in the middle of a height lengthened the ledger's next stall

**Status:** fixed in pass 1

**Found by:** the outside check.

## How it showed
After the fix of [L62](L62-witness-away.md), the outside check saw a stall of 22 s, where 30 are allowed. With a line of log for each round, *mayhem-of-4* reached round 42 and *mayhem-of-7* round 110.
With the silence after a start taken out, *mayhem-of-4* never passed round 2.

## Cause
Each restart of a member that the ledger needs costs one or two skips, of seven rounds or more each. CometBFT's timeouts, and the wait before a member joins a skip, grew with the round's number, with no bound.

## Fix
Both grow only with the rounds that were tried. A round that was skipped, and for which no quorum's prevotes ever came, does not count. If a liar hurries slow members past a round, their prevotes do come, so the waits grow as they need to.
One round in 32 counts in any case.

## Tests
`TestOnlyRoundsThatWereTriedLengthenTheWaits` was seen to fail with every round counted. These are single runs on busy cores, with three of four members up, and one restarted before each block could be decided:

| restarts | 1 | 2 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| seconds from the last to a block, before | 0.9 | 1.3 | 5.8 | 19.8 | not run |
| after | 1.6 | 0.3 | 0.3 | 2.0 | 3.0 |

The outside check's runs are [in its journal](../2027-01-05-outside-check.md#the-stalls-after-the-fix-of-l62).

## Cost
Where a liar hurries slow members, their timeouts grow by one round's worth at each skip, and no longer by seven. A member that missed many failed rounds has shorter timeouts than the others, for that height.

## What was tried and failed
Nothing.

## Attempts to break the fix
The tests of skips passed under the race detector. By reading, the deltas are set and used on the goroutine of consensus alone, and the sets of votes have their own locks.
Slow members were not run. One that a liar hurries past each round before it has prevoted can leave only the one round in 32 to count. The waits then grow about a fifth as fast as the skips, but still without bound, so the height is decided, though later than before this fix.
