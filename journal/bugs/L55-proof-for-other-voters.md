# L55: around a replacement, a liar's proof could stop members from voting for good

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of L5.

## How it showed

A hostile reading of the fix for [L5](L5-restore-forks.md) found it. The former members vote for the first block after a replacement. A liar that alone held a quorum
of their votes could list those in the order of the new members. A member believed that, signed no more at that height, and could not adopt the block.

## Cause

A proof was checked against the newest members or the former ones, whichever fitted. Adoption goes by the voters of that height.

## Fix

A proof counts only for the voters that its block names.

## Tests

`TestAProofThatListsItsVotesForOtherVotersIsNotBelieved` failed without the fix. It shows the belief. The stop that follows was read, and not run.

## Cost

None.

## What was tried and failed

Nothing.

`TestAProofThatListsItsVotesForOtherVotersIsNotBelieved` failed in about one run of 25, when its random keys let no replacement move a vote.
It now draws new keys until one does. Its assertions are the same.

## Attempts to break the fix

Each bit of a true block's list of votes was flipped in turn, in a run. Of those lists, 17 still passed the check of their signatures, and each of them could be adopted and read back as a quorum.
A reading of the cases with two replacements, or a change of threshold after one, found nothing more.
