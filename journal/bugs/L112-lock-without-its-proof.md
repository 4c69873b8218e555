# L112: a liar that recalled a lock without its proof stopped the ledger for good

**Status:** fixed in pass 2

## How it showed
In an attack on the fix of [L11](L11-recalled-lock.md), on real nodes. One member is locked on a block of round 0. Another locks on a second block in round 1, and loses its disk. A liar recalls that lock,
keeps back its proof, and falls silent. Every honest member is up, and no block is decided. Among 3f+1 members this is still open, as L11.

## Cause
Only the proof ends the earlier lock, and only a quorum's prevotes ended the recalled one, which take this member's own.

## Fix
A recalled lock from after round 0 now ends once the others lack only this member for a quorum for another block, unless the member has the proof (`lock.endsOn`).
That is done only where those others are more than f liars and all who are outside a quorum. One of them is then an honest member of any quorum that could have decided the block, and would have prevoted for it.
That holds for every size but 3f+1, and so for twelve.

## Tests
`TestALockThatALiarRecallsWithoutItsProofDoesNotStopFiveMembers` was seen to fail without the fix, with no block in three minutes. `TestARecalledLockEndsOnOnePrevoteFewerOnlyWhereAnHonestLockMustHaveEnded` checks the count for every size.

## Cost
If several disks are lost in one round, beside f liars, and no proof is heard, such a lock gives way to one prevote fewer. Among twelve, a fork by that takes three liars and three lost disks.

## What was tried and failed
Nothing.

## Attempts to break the fix
None yet.
