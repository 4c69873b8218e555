# S65: one member could start a job that the others had no room for

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of S51.

## How it showed
In an attempt to break the fix for [S51](S51-a-job-fills-the-disks.md), on real nodes. Three of four members had disks of 32 MiB, and the fourth took a job whose reports need 60 MB.
Another team's small model was then refused with "this member's disk is nearly full, with 31 of 32 MiB free". It takes no liar, since a client that one member turns away asks the next.
A larger job, left to run, filled their disks in half a minute, and they stopped.

## Cause
Only the member that a team asked checked its disk for a job, which the ledger's rules then started for all.

## Fix
A job waits for a quorum's vouches, as a submission does. Until then no hospital is asked, no round is sealed, and its status says what it waits for.
A member vouches if the job fits twice, beside those that run or have its vouch, and keeps that room from then on. A job that does not fit keeps no room there.
A handover takes back the vouch of the member that leaves.

## Tests
`e2e.TestOneMemberCannotStartAJobThatTheOthersHaveNoRoomFor` and `ledger.TestAJobWaitsUntilAQuorumHasRoomForIt`. Both were seen to fail when jobs did not wait.

Tests that changed:
- The first waited for a round of the large job, which now never comes. It waits for that or for the first member's vouch, and then sends the same model to the same member.
  It no longer passes if the job is refused. It also wants another team's small job to finish, and the large one to wait still, with one vouch.
- `ledgertest.Start`, and the members of the simulation and of `mixed`, vouch for jobs. The simulation's vouches can be lost like any other. The new field and entries moved the draws of `mixed`: see [S92](S92-a-seed-lost-its-case.md).

## Cost
A job starts up to a quarter of a second and a block later. `Job` has two more fields, and `Vouch` one. A job that no quorum has room for waits for five minutes ([S91](S91-a-job-waits-for-ever.md)),
and meanwhile holds its hospitals' budget and its share of the limit of [S52](S52-many-jobs-fill-memory.md), as a running one does.
As with a submission, up to f members can still be outvoted.

## What was tried and failed
- Members that lack room could refuse a round's reports. Those would then stay in the hospitals' outboxes, which scoring needs too.
- Holding back only the first round's seal would let each waiting job store a round's reports.

## Attempts to break the fix
On real nodes, of two jobs that fitted only one at a time, the first ran and the second waited and said why, also after all members restarted. It began when the first was stopped.
`mixed` stops jobs, revokes teams and changes members at any time, and its audit and its sums of budgets held. A job that never got its vouches kept other teams' jobs out for good: see S91.
The test on real nodes was read against its earlier text, and is stricter.
A later reading asked whether a long wait makes hospitals look late. No timer runs for a round that nobody is asked for, and a round makes no hospital lag. It ran no new case.
