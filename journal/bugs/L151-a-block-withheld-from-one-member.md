# L151: one liar could stop the ledger by deciding a block only for a member that lacked it

**Status:** fixed in pass 2

**Found by:** an independent attempt to break the fix of L143.

## How it showed
In an attack on the fix of [L143](L143-late-precommits-for-a-lost-block.md), on real nodes of four, with that fix taken out. No disk is lost. A liar proposes its block to two members, who precommit it.
It gives its own precommit only to the third, and falls silent. No block follows.

## Cause
The third member waits for the block, and casts no more votes. The other two have gone on to the next round, where they need it. Consensus passes on the parts only of a block that is proposed in the present round, or is stored.

## Fix
That of L143, which was made for lost disks. The member that waits casts its vote to skip, the others join it, and the block is proposed again. So that fix must stay, whatever becomes of the handling of lost blocks.

## Tests
`consensus.TestALiarThatDecidesABlockOnlyForAMemberWhichLacksItStopsNobody` was seen to fail without that fix, with no block in three minutes. Its second case restarts the member after its vote to skip, and so needs the fix.

## Cost
A liar can delay the block of its own turn by one skip, which took about 2 s in that test.

## What was tried and failed
Nothing.

## Attempts to break the fix
One succeeded: [L152](L152-a-wait-in-a-skip-round.md). The rest are in L143.
