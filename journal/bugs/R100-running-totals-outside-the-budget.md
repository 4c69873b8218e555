# R100: the running totals of pending tallies had no bound

**Status:** fixed in pass 2

**Found by:** an attack on the list of bounds.

## How it showed
The [third attack on the list of bounds](../2027-01-05-floods-again.md) found it, in heap profiles of a backlog. The list named the totals of training jobs alone.
In a test, one team's 20 tallies held 4.9 MiB, with the budget set to 1 MiB. By arithmetic, 2,000 tallies of 100 counts with noise hold 680 MiB with 40 hospitals,
and one team's 20 hold as much with a table of 10,000 counts. It takes only one slow hospital to keep them all pending. Neither size was run.

## Cause
Each pending tally has a total of 344 bytes for each count. With noise it has twice that, and 72 bytes for each count and hospital. No pool counted those.

## Fix
They share a pool of 192 MiB in the budget. A total that gives way is made again after the seal, from the reports on the disk, by the path that a restarted member takes.
Sums that lack reports take turns in a room of 16 MiB, since a whole queue can be sealed at once. A member now lands the noise's coin before it sums, so that nothing else holds the noise meanwhile.

## Tests
`tallies.TestTheRunningTotalsOfABacklogStayWithinTheCapacity` was seen to fail without the fix. With it the same tallies hold 0.9 MiB, and all 20 then decrypt to the right counts.

## Cost
The row proofs of a tally whose total gave way are checked twice. With 40 hospitals and 100 counts with noise, that begins at about 550 pending tallies, or sooner while the budget is full. It was not timed.
When all three rooms are full, the pools have 64 MiB, where they had 80.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author. A build with a pool of 512 KiB and a room of 256 KiB ran 40 submissions with proofs and noise, a stalled hospital, a lying member and a killed one.
All 38 that were admitted were scored, with nothing wrong or lost and no promise broken. The rest is by reading. A check that waits for the large room is awaited before the room for sums is entered, so it holds no other sum up.
A liar's requests to make shares again would have queued for that room ahead of honest sums, so they now go one at a time. What a tally holds beside its total is [R101](R101-a-long-queue-outside-the-budget.md).

A hostile reading found [R110](R110-a-fetch-keeps-the-room-for-sums.md), and no wrong sum, false accusation or deadlock.
- With a pool and a room of one byte, every total gives way and every sum takes the whole room. Ten tests of `e2e` passed so, with real processes: widened noise while nodes fail, a second score,
  training through a handover and a revocation, noise through lost disks, lying members, lying hospitals, a false share for each member, revoked keys, and shares made again.
- `tallies.TestSumsAreRightThoughTotalsGiveWayAtAnyMoment` drops every total many times a second, while strays and sealed reports race with 20 seals. It passes with `-race`.
- By reading, a liar's requests to make shares again can still queue ahead of a dispute on a published tally, as they did for the slots of fetches before. That was not run.
