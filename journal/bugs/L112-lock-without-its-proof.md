# L112: a liar that recalled a lock without its proof stopped the ledger for good

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of L11.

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
A second reading did the count. Once a block is decided, only the liars and those outside its quorum prevote for another. A member that has lost its disk adds at most one to them, however its lock ends, and no other member has a recalled lock.

| Members | f | Quorum | Can prevote for another block | End a recalled lock | Lost disks that a fork takes beside f liars |
|---|---|---|---|---|---|
| 5 | 1 | 4 | 2 | 3 | 2 |
| 6 | 1 | 5 | 2 | 4 | 3 |
| 8 | 2 | 6 | 4 | 5 | 2 |
| 9 | 2 | 7 | 4 | 6 | 3 |
| 11 | 3 | 8 | 6 | 7 | 2 |
| 12 | 3 | 9 | 6 | 8 | 3 |

The last column is the same without this fix, since liars could always recall nothing. A replacement changes none of it: each height has one list of voters, of the same length, and only their prevotes are counted.
So one lost disk forks nothing. But with as many as the last column gives, a member that an honest peer had shown the proof could be made to leave its lock. That was run, and is fixed: [L120](L120-no-lock-for-a-moment.md).

A further reading found nothing, and nor did the 32 random trials with a liar, restarts and lost disks that [L130](L130-a-lock-on-a-lost-block.md) describes.
