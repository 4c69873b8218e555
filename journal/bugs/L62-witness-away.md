# L62: a member that lost its disk votes twice, if whoever heard its last vote is away

**Status:** open. If a member loses its disk in the middle of a round, and comes back while the only members that heard its last vote are away, it can vote twice and go on record as a liar, though it is honest.

## How it showed
The outside check's *mayhem-of-4*, with seed 346713, broke D18. Nothing was lost or miscounted, and the ledger did not fork.

## Cause
A member on an empty disk asks its peers for its last votes, and goes on once a quorum has answered. The fix of [L10](L10-all-restart-together.md) covers only peers that answer.

## Fix
None yet.

## Tests
`e2e.TestAMemberThatLostItsDiskSignsNothingTwiceWhileItsOnlyWitnessIsAway` is expected to fail, and failed in four runs of four.

## Cost
None.

## What was tried and failed
Nothing: it was found at the end of pass 1. What is left to try is to sign nothing at that one height until every peer has answered or the height is decided. A ledger that needs this member would then wait for the absent ones.
