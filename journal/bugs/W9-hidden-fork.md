# W9: one member hid a fork from a client for good

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
After a quorum was restored from backups, one member passed reads on without the `Tallyboard-Seen` header. Clients took the forked board, replaced their
checkpoint, and could never notice. An honest member that lacked its early blocks did the same by itself.

## Cause
A client moved its checkpoint on at one member's word. A member that could not compare two histories let the caller pass.

## Fix
A checkpoint moves on only once f+1 members have accepted the old one: see [W4](W4-old-proofs.md). A hospital sees a new one with each block, so no such round is needed
within 10 s of the last, or between two checkpoints that are under 10 s apart by the ledger's time. No quorum is stopped, restored and past its lost height in that time.
A member that cannot compare says to ask another.

## Tests
`TestOneMemberCannotHideAFork` and `TestAMemberThatCannotCompareHistoriesDoesNotAnswer`. Both failed before the fix.

Tests that changed: the checkpoints in `TestFollowerTakesOnlyNewerProvedDuties` now have a time.

## Cost
After 10 s without news, a hospital asks f+1 members before it takes new work. A member that came back by a snapshot turns away callers with an
older checkpoint until it has its early blocks. If only one member can be reached, `receipt` takes 2 s longer.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading found that the ledger's time stands still once the members' clocks have been ahead. Any two checkpoints were then "under 10 s apart", and one liar could hide a fork again.
The 10 s now count from the client's own clock, if the ledger's time is ahead of that. A hospital then asks f+1 members every 10 s, as does one whose clock is that slow.
`client.TimeThatStandsStillHidesNoFork` was seen to fail first. The changed test is as strict.
