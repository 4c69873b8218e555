# F701: the benchmark's lying member believed its own false votes after a restart

**Status:** fixed.

**Found by:** the saved fault workload 630471701, in which the ledger stopped for good.

## How it showed
member-12 attacked consensus until every member was killed. At its start it said "a peer holds a vote that it has forgotten", and gave up its intact folder.
Three others were then rolled back, which left 8 of 12 with a vote. The benchmark plays operators only after more than f lost disks, and knew of three.

## Cause
The liar signs floods of votes for later rounds, outside the honest node that it wraps. That node's record ended at round 0 of block 46. Its peers held votes of the flood for rounds 6, 23 and 24.
The member was right: a vote with its signature that its folder lacks is what a rollback looks like, and it must not vote until it has joined again.
So the benchmark played a fourth lost disk that the workload does not have.

## Fix
The liar takes the votes that it made up out of its peers' answers, before the node sees them. It knows them by their form. It lies as much as before, and true votes still reach the node.
The member, the workload and the checker are unchanged, so the ledger must go on without operators.

## Cost
An answer that is forwarded round a cut link is signed, and cannot be changed. A former liar that starts behind a cut can still give up its folder.

## Tests
`rogue.TestALiarIsRemindedOfItsTrueVotesAndOfNoneThatItMadeUp`.
