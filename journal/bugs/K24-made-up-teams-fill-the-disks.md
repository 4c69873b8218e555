# K24: one organiser's made-up teams can fill every member's disk

**Status:** open. Teams of all challenges are then turned away until operators make room.

**Found by:** a review of `3cb015e8`, by reading.

## How it showed
Four real members had disks of 32 MiB. One organiser invited team after team, and each sent one model of 1 MiB until the members turned one away. A team of another challenge, which had been served before, was then told that the disks were nearly full.

## Cause
The quota is a team's, an organiser can invite thousands, and a member's disk has one reserve for all. A saved model is kept for good.

## Fix
None yet, and none was built. A member would have to count what each challenge holds, and turn the largest away first. Members' disks differ, so the rules cannot set that share.

## Tests
Marked as expected to fail: `e2e.TestOneOrganisersTeamsLeaveRoomOnTheDisksForAnotherChallenge`. Such teams' use of memory is [F684](F684-teams-of-many-challenges-fill-the-memory.md).
