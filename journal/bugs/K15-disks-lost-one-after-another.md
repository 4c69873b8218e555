# K15: a member stays exposed to further lost disks for longer than it must

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. More than three of twelve disks that are lost within about one block stop the ledger until operators sign a recovery. Replace one disk at a time.

**Found by:** drawn fault workloads.

## How it showed
In `--derail` seed 630471701, a wiped member of twelve was still running old blocks when three more lost their disks. The ledger then needed its operators.
In seed 693371810, two wiped members of 22 had been up for nearly four seconds, with no nonce in a block, when six were rolled back. Nothing was saved for 45 s.

## Cause
A member sent its nonce only once it had caught up. The recent blobs, which can be 9 GB, were never part of that window: a member that has joined fetches them with no need of a block.
The second seed showed three more delays. The nonce still waited for a quorum's last votes, and so for paused peers. Peers waited out each turn to propose of a member that had no vote, since they heard it.
And they hung up on a member that adopted the first block, for which CometBFT sends a message that it refuses.

## Fix
A member sends its nonce before anything else, and tells its peers to pass over its turns until it can vote. That message of CometBFT's is dropped. What each of these gains alone was not measured.

## What stays
If more than f disks are lost before a block holds any of their nonces, the ledger stops and says why, as promised. Going on by itself there is what lost scores in [L220](L220-a-survivor-out-of-reach.md).
A member with no memory of its votes cannot tell that case from one in which it helped to decide a block that only a liar or an absent member holds. [F412](F412-a-snapshot-wastes-the-nonce.md) and [F540](F540-the-nonce-search-never-starts.md) were delays that could still be removed.
The benchmark's checker counts a disk as back once its member and a quorum are up, so it can still fail such a run on a slow machine.

## Tests
`recovery.TestAMemberSendsItsNonceBeforeItHasCaughtUp`, `submitter.TestANonceThatWasSentAheadServesOnce`, `consensus.TestNobodyWaitsForAProposerThatSaysThatItIsSilent`
and `TestNoPeerIsToldOfACommitBeforeTheFirstBlock`. Both seeds are kept among the fault workloads, and the second was seen to fail before.
`recovery.TestTheLedgerOutlivesDisksThatAreLostWithinOneBlock` shows what stays, and is marked as expected to fail.
