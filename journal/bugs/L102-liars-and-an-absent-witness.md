# L102: liars, an absent witness and a lost disk together can fork the ledger

**Status:** fixed in version 2

**Found by:** an attempt to break the fix of L62.

## How it was closed
By [explicit recovery](../2027-01-08-explicit-recovery.md). No witness is needed. The member votes only above the block that holds its nonce, where it cannot have voted before.
Tests: `consensus.TestALiarAndALostDiskDoNotForkTheLedger`, `recovery.TestNoWaitLetsAMemberVoteOnAnEmptyOrCopiedFolder`. The sections below are about version 1.

## How it showed
On real nodes. Of four members, a liar, a slow member and a third precommit a block. The third loses its disk, and starts on the answers of the liar and of the fourth, which has seen nothing.
Those three decide another block, while the liar holds a quorum's votes for the first. In the same way the third can sign twice in a round that its silence does not cover.

That takes more than f members that fail or lie. But the threat model assumed nothing of the network and only one surviving disk, and promise 34 says that a restored member never votes against its past.

## Cause
A member that starts goes on once enough peers have answered to make a quorum with it. Those share only f members with the quorum that it was in, and all f may lie.
That is so only among 3f+1 members, such as 4, 7 or 22. Among any other number they share more than f, and one lost disk is safe: among twelve they share five, and it takes three lost disks.
They used to share one fewer in the blocks around a replacement, which was [L110](L110-lost-disk-during-a-replacement.md).

## Fix
None is possible that keeps the promise to go on while a quorum is up. Take two histories. In one, nobody lies, nothing has been signed, f members are dead, and one has an empty disk. The other is the one above.
Every honest member that is up gets the same messages in both, for as long as the slow ones stay slow. In the first they must decide a block, and in the second they must not.
More round trips do not help: a member can wait only for a quorum to store its lock, and the honest part of that quorum can be just the members who are later away.

[L100](L100-prevote-for-no-block.md) and [L101](L101-lock-that-only-a-liar-heard.md) have narrowed it. It is enough that one honest holder of the block's prevotes answers the start, or is heard before the member votes again.

A member on an empty disk, or on a copy of its folder, now also waits up to 3 s more for the one further answer that must bring an honest witness (`recovery/witness.go`). It used to give slower peers 0.2 s.
So the witnesses must be out of reach, and not merely slower than the liars. A snapshot of a whole disk passes for the original, and does not wait.

## Tests
`TestALiarAnAbsentWitnessAndALostDiskDoNotForkTheLedger` shows it, and is marked. `recovery.TestAStartOnALostDiskWaitsAWhileForAnHonestWitness` was seen to fail without the wait.

Tests that changed: `newStart` in package `recovery` stamps its folder as the original, since its tests are of starts that need not wait. They assert what they did.
`TestAMemberThatLostItsDiskSignsNothingTwiceWhileItsOnlyWitnessIsAway` hung once with the wait. It took the quorum away before the proposer had caught up, and the proposer then rightly refused its entry. It now waits for that start too, and was seen to fail in that form with the silence of L62 taken out.

## Cost
Among 3f+1 members of whom f are away, a start on an empty disk or a copy takes 3 s longer, and 3 s more each time that it starts again, as after a snapshot.

## What was tried and failed
A member on an empty disk was made to wait without limit for one peer more, so that one of its witnesses is honest. The ledger then stops whenever f members are away and one comes back on an empty disk:
`TestARecalledLockDoesNotStopALedgerThatNeedsTheMember` failed, with no liar.

## Attempts to break the fix
A second reading checked the argument that no fix is possible, and it holds for 3f+1 members. It found that other sizes are not touched, and that a copy of a folder can be told from a restart.
With the wait and seed 346713, the outside check's *mayhem-of-4*, *lost-disks*, *replace-of-4*, *most-disks-old*, *most-disks-lost* and *survivor-hiccups* held, with stalls of at most 4, 4, 4, 2, 3 and 7 s.

The two changed tests were checked by someone else, against their earlier text. The old form of `TestAMemberThatLostItsDiskSignsNothingTwiceWhileItsOnlyWitnessIsAway` was run six times with the proposer's answer logged.
Once the proposer was not yet up, and answered "this member is catching up", which the test throws away. It had no quorum then, so nothing was confirmed or lost: the test was wrong. The new form only adds a wait,
and passed six runs of six. With the silence taken out, it failed on a double vote.
Without the stamp in `newStart`, one test fails: `TestAStartWaitsForAQuorumThatKnowsIt`, which gives a start 1 s. So the stamp took copies out of that limit, which is the cost above.
`TestAStartOnACopyWaitsForAQuorumAndThenOnlyThreeSecondsMore` now holds a copy to the same assertions, with just those 3 s more.

A third reading, in pass 3, asked whether the wait without limit should be kept all the same, as a cost in availability. It should not. The requirements promise scores while t members are up, and with f dead for good that wait would never end,
since a replacement needs the ledger. The fork takes more than f faults at once, for which the requirements promise nothing. And a snapshot of a whole disk would still pass for a restart, and not wait.
