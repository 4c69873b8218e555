# L103: one liar and one lost disk could stop the ledger for good

**Status:** fixed in pass 2

**Found by:** a hostile reading of how votes are recalled.

## How it showed
In a hostile reading of how votes are recalled. A liar gives its precommit to one member alone, which decides the block and casts a vote at the next height. The others drop that vote, since they are not there yet.
The member loses its disk. The liar recalls the vote, keeps back the block, and falls silent.

## Cause
A member signed nothing at a height below any vote of its own that a peer recalled. The others needed it to decide that height.

## Fix
A recalled vote from the start of the height after the first open one makes the member silent only in the first rounds there. It goes on at the open height, past its rounds in doubt and with its lock.
An honest peer that holds such a vote also shows the block before it, which ends that height as it did. A vote from further on needs a quorum that has decided the open height, and counts as it did.

## Tests
`TestAVoteAtTheNextHeightDoesNotSilenceAMemberWhereOthersNeedIt` was seen to fail without the fix. It shows the silence. The stop that follows was read, and not run.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
Only by its author so far, by reading. A liar gains nothing by the new rule that it could not have had by keeping the vote to itself.

A second reading checked that a rebuild does not wait for the height of such a vote, which would have stopped the ledger all the same. It found nothing.
