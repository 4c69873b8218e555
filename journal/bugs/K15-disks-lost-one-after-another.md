# K15: disks that are lost one after another stop the ledger until operators sign

**Status:** no bug found

**Found by:** drawn fault workloads, and a reading of their journal.

## What was looked at
In seed 761275014, three members of twelve go back to old disks, and two more just as those start. Five folders then lack votes at once, which is more than f, so the ledger stops and says why, as promised.
Any rule that went on by itself there is the one that lost published scores in [L220](L220-a-survivor-out-of-reach.md). With [K14](K14-a-recovery-that-lost-nothing.md) fixed, that run recovers and scores everything.

The window was thought to last until the recent blobs are back, which can be 9 GB. By the code it ends earlier, at the block with the member's nonce. From then on its folder is intact,
and its rebuild needs no block, so the ledger at worst waits for it, and needs no operator.

## Tests
`e2e.TestAWipedMemberNeitherVotesNorAnswersUntilItHasTheBlobs` has a ledger that waits for such a member, and then goes on by itself.
