# R163: refused entries take far more of a disk than a light day's honest work

**Status:** open. Consensus keeps its last 500 blocks whole, and liars can fill those, which is 750 MiB among 12 members.

## How it showed
Under any attack a member's disk is to grow by no more than twice what honest work needs. In the [measurement of that](../2027-01-05-floods-again.md#pass-3-disks-under-each-attack), 12 scores took 3.2 MiB.
With three liars' junk they took 185 MiB in 31 s, and before the fix of [R161](R161-junk-keeps-honest-entries-out.md) 625 MiB in 355 blocks. The ledger kept none of it.
No run went on for 500 blocks, so that it stops there is by reading. It is under a fifth of a deadline's day, and under the reserve of any disk of 8 GiB.

## Cause
A member orders 128 KiB a second of a peer's entries without trying them, and a lying proposer can fill its own blocks. Members vote before they run a block, and keep it whole for peers that are behind.

## Fix
None yet. The list of bounds now names it.

## Tests
`e2e.TestALiarsJunkGrowsNoDiskByTwiceWhatHonestWorkNeeds` is marked.

## Cost
None.

## What was tried and failed
No fix was built. A block's signatures cover its refused entries, so it cannot be kept without them. Honest vouches are refused too, whenever they come late, so a vote against blocks with refused entries could stop the ledger.
Keeping fewer blocks when they are large would lower the bound, and let liars send each member that is a little behind to a snapshot.
