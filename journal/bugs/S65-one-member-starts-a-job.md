# S65: one member can start a job that the others have no room for

**Status:** open. A member that lies, or has more room than the others, can start a training job that their disks cannot hold; they then take no submissions until the job is stopped or they get room, and must stop if it fills their disks.

## How it showed
In an attempt to break the fix for [S51](S51-a-job-fills-the-disks.md), on real nodes. Three of four members had disks of 32 MiB, and the fourth took a job whose reports need 60 MB.
Another team's small model was then refused with "this member's disk is nearly full, with 31 of 32 MiB free". It takes no liar, since a client that one member turns away asks the next.
A larger job, left to run, filled their disks in half a minute, and they stopped.

## Cause
Only the member that a team asks checks its disk for a job, which the ledger's rules then start for all. A submission must leave room for the rest of every running job,
so the others refuse submissions from that block on. Before S51's fix they took them until the job had filled their disks.

## Fix
None. The team can stop the job, hospitals can take the team off their policies, and members can revoke it. Each of those ends the job and frees its room.

## Tests
`e2e.TestOneMemberCannotStartAJobThatTheOthersHaveNoRoomFor` is expected to fail.

## Cost
None.

## What was tried and failed
Nothing was built, since each of these changes the protocol:
- A job could wait for a quorum's vouches before it starts, as a submission does. That is the likely fix, and needs new state on the ledger.
- Members that lack room could refuse a round's reports. Those would then stay in the hospitals' outboxes, which scoring needs too.
- The rules cannot refuse the job by themselves, since they know no member's disk.
