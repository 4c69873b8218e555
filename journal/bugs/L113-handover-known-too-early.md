# L113: a member that knew of a handover before its ledger did shut out the leaver that the ledger needed

**Status:** fixed in pass 2

**Found by:** the work on the fix of L110.

## How it showed
In the test of [L110](L110-lost-disk-during-a-replacement.md) on real nodes. With one of four dead, a member started with a handover whose block was not yet decided. It took the member that leaves for a stranger.
That one had restarted too, and waited for a quorum of answers for good. A handover is signed before its block is decided, so any member can show it that early.

## Cause
The member that leaves was a peer only once this member's own ledger had the handover.

## Fix
It is also a peer while this member's ledger shows that replacement under way, as it is for a member that has not heard of the handover.

## Tests
`e2e.TestAMemberOnAnEmptyDiskHearsTheLeaverWhileThatStillVotes` was seen to hang without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only. The leaver is let in only while this member's own ledger still has it on the roster, so it gains no right that it would lack at a member that had not heard of the handover.
