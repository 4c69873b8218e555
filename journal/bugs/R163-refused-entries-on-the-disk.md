# R163: refused entries take far more of a disk than a light day's honest work

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. Consensus keeps its last 500 blocks whole, and liars can fill those, which is 750 MiB or more among 12 members, and took up to 1.5 GiB of a disk.

**Found by:** a measurement of disks under attack.

## How it showed
Under any attack a member's disk is to grow by no more than twice what honest work needs. In the [measurement of that](../2027-01-05-floods-again.md#pass-3-disks-under-each-attack), 12 scores took 3.2 MiB.
With three liars' junk they took 185 MiB in 31 s, and before the fix of [R161](R161-junk-keeps-honest-entries-out.md) 625 MiB in 355 blocks. The ledger kept none of it.
With every block filled to 1.5 MiB, a real member's folder had 1,082 MiB after 642 blocks, when that run was ended. A consensus node by itself ran 2,564 such blocks, and pruned them as it should.
From block 640 on, its database had 913 to 1,472 MiB, and over the last 600 blocks it stayed between 1,354 and that. So the disk holds up to twice what the blocks do; a longer run might find more.
By reading, a lying proposer's own block may also have 2 MiB, and 550 blocks are held just before a pruning.

## Cause
A member orders 128 KiB a second of a peer's entries without trying them, and a lying proposer can fill its own blocks. Members vote before they run a block, and keep it whole for peers that are behind.

## Fix
None yet. The list of bounds now names it.

## Tests
`e2e.TestALiarsJunkGrowsNoDiskByTwiceWhatHonestWorkNeeds` is marked.

## Cost
None.

## What was tried and failed
A block's signatures cover its refused entries, so it cannot be kept without them. Honest vouches are refused too, whenever they come late, so a vote against blocks with refused entries could stop the ledger.
Keeping fewer blocks when they are large would lower the bound, and let liars send each member that is a little behind to a snapshot.

One fix was built, run on real members, and not kept: no block may hold a refused entry. A proposer ran its block first and left those out, and each member ran a proposal before it voted, and voted against one that had any.
Since no block then tells a sender that its entry is refused, a member tried each overdue entry itself, and took that for the verdict. Each cell is one run of 12 members, on four cores of a busy machine.

| | as it is | with that rule |
| --- | --- | --- |
| a burst of 400 over 10 hospitals: scored, and the longest wait | all 384 good ones, 147 s | all 384, 152 s |
| its processor time for a score | 1.30 s | 1.51 s |
| six scores without liars: a member's folder grew by | 1.3 MiB | 1.3 MiB |
| six in 48 s, while three liars proposed junk and sent it: refused entries in blocks | 53 MiB | none |
| that member's folder grew by | 154 MiB | 65 MiB |

The marked test passed with it, but that has no lying proposer. With those, a folder still grew 49 times as much as without. By reading, a proposal is logged as it arrives, before it is judged, and the database frees that only later.
So the promise was not kept, and the price was high. Every vote waited for a block to run, with whatever a liar had put in it. And a refusal was no longer the ledger's: another proposer could still get the entry accepted.
A further attempt must also keep proposals out of the database until they have passed.

## Tried again with version 2
It still shows. Members still order a peer's entries without trying them until it owes 1 MiB, and consensus still keeps 500 blocks whole.
The one small change is to trust a peer for less. Each row is three runs of the marked test, on four cores of a machine with a load of about 40.

| `trustedDebt` | the marked test |
| --- | --- |
| 1 MiB, as it is | fails: a folder grew by 6,625 to 6,643 KiB, against 596 to 634 without the liar |
| 64 KiB | passes |
| 0, so that every entry is tried | passes |

Neither was kept, since they mend the test and not the bug. The test's junk comes in pieces of 200 KiB, from a member that proposes nothing. By reading, smaller pieces still pass untried at 128 KiB a second
under any trust but 0, copies of a good entry pass every try, and a lying proposer fills its own blocks whatever the others try. So the bound of 1.5 GiB would stand.
Honest members would also try more of each other's vouches in a rush, or all of them, which was not timed. Whoever fixes this needs a test with a lying proposer beside the marked one.

Two more were thought through, and not built.

- **Keep blocks up to so many bytes.** A member that is 128 blocks behind takes a snapshot anyway, so that looked cheap. But it then needs every block since that snapshot began.
  Liars could cut its time to fetch one from 500 blocks to 128, and so keep an honest member out. That is worse than the disk.
- **Allow a proposer only small blocks once its own have held much that was refused.** Honest proposers carry liars' copies of good entries, so liars could have them throttled, which is R161 again. Proposals would still be logged before they are judged.
