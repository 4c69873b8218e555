# Q22: with `join_with_gaps`, a removal could drop the only copy of a model

**Status:** fixed

**Found by:** a reading of the promises against the other pages.

## How it showed
Four of five members lost their models and had the setting. The fifth was down, with the only copy, and was removed. Promise 287 allows that for a newcomer, but 481 has no exception.

## Cause
A newcomer and a member that stays got ready by the same code. That took a quorum's word that a blob was lost, and cannot tell a member that is down from one that is gone.

## Fix
A member that stays goes without a blob only once every other member, the leavers included, has itself said that it lacks it. The removal then takes no copy away.
It goes without no block. Blocks are fetched in order, so one that is lost hides whether a leaver alone holds others.

## Cost
Where a blob is lost for good, a removal waits while any member is down or will not answer. That member can still be replaced, and its successor removed.
Where a block is lost for good, members can be replaced and added, but not removed.

## Tests
`e2e.TestARemovalWaitsForEveryBlobWhateverANewcomerMayGoWithout` failed without the fix, and has lost its mark. It now also starts the leaver, and wants the model with those who stay.
`TestABlobThatEveryMemberLacksNeedNotStopARemoval` has the other side.
