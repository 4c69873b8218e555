# L152: a member that waited for a block in a skip round never followed those who had passed the next

**Status:** fixed in pass 2

**Found by:** an independent attempt to break the fix of L143.

## How it showed
In an attack on the fix of [L143](L143-late-precommits-for-a-lost-block.md), on real nodes of four with one liar. It begins as [L151](L151-a-block-withheld-from-one-member.md), but the member gets the liar's precommit in round 6.
It is cut off while the liar takes the other two to round 14. The liar falls silent, the links come back, and no block follows.

## Cause
Only the votes of round 13 could take that member further. Its peers gave it those of its own skip round, which is 6, and of their next, which is 20.

## Fix
A peer that waits for a block is given the votes of the first skip round after its own round, in place of those of the giver's next (`Node.skip`).

## Tests
`consensus.TestAMemberThatWaitsInASkipRoundFollowsThoseWhoHavePassedTheNext` was seen to fail without the fix, with no block in three minutes.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author first. The round is never past the giver's own next skip round, whatever a liar claims to be in, so no member casts a later vote than it did before.
The last eight of the random trials in L143 ran with this fix.

An independent review found nothing. By reading, the vote that is now cast is in a skip round which the giver has passed, has the same bytes each time, and ends no lock. It counts towards no later round, so rounds cannot run away.
Whatever a peer claims, it gets the votes of at most three rounds at each repeat, where it got two. No round is opened or kept for it.

The test's script was run on real nodes with 11 other choices of rounds: the member waited in round 3, 6, 7 or 20, and the holders were in rounds from 7 to 28, together or apart.
Each time the withheld block and one more were decided within 7 s, nobody voted twice, and nobody passed round 29.
A twelfth choice stopped, with two members in round 14 and one in 16. That script had signed round 15 for an honest member that was in round 10, and left round 14 with no votes, which no liar can do. With votes in round 14, three like choices went on.
