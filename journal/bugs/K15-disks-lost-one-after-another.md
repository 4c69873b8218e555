# K15: a member stays exposed to further lost disks for longer than it must

**Status:** fixed in part. The window is shorter, but `bench faults --derail --seed 693371810` still breaks promise 7.

**Found by:** drawn fault workloads.

## How it showed
In `--derail` seed 630471701, a wiped member of twelve was still running old blocks when three more lost their disks. The ledger then needed its operators.

## Cause
A member sent its nonce only once it had caught up. The recent blobs, which can be 9 GB, were never part of that window: a member that has joined fetches them with no need of a block.

## Fix
It sends the nonce as soon as consensus runs, and catches up meanwhile.

## What stays
If more than f disks are lost before a block holds any of their nonces, the ledger stops and says why, as promised. Going on by itself there is what lost scores in [L220](L220-a-survivor-out-of-reach.md).
The benchmark's checker counts a disk as back once its member and a quorum are up, so it can still fail such a run on a slow machine.

## Tests
`recovery.TestAMemberSendsItsNonceBeforeItHasCaughtUp`.
