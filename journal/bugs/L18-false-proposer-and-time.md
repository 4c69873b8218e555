# L18: a proposer could pass for another, and backdate its block

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed

The ledger recorded a block under a name that its proposer had chosen. Among 3f+1 members, a block could have a liar's time, before every honest vote.

## Cause

CometBFT only checks that a block names some voter. It also accepts its former median, which among 2f+1 votes is the fth earliest.

## Fix

A member prevotes for a block only if it names the round's proposer, or an honest member has prevoted for it before: itself, or one of f+1.
A block's time must be the true median of its last commit.

## Tests

`TestAProposerCannotPassForAnother` and `TestABlocksTimeIsNotBeforeEveryHonestVote` failed without the fix.

Tests that changed: the second took the earliest of the two honest votes that the liar kept. An honest proposer may go by three others, whose median is
earlier, so it could have failed with no lie. It now takes the earliest of all the honest votes in the commit, which is still after the liar's time.

## Cost

None.

## What was tried and failed

Going by whether a proposal names an earlier round is not enough. CometBFT takes any quorum in that round for it, even one for no block.

## Attempts to break the fix

A hostile reading looked for an honest block that is refused for good: one that is proposed again, to a member that missed its first round, and around a handover.
It found none, since each new proposal gathers the f+1 prevotes that the next needs. With the check of the median taken out, the changed test failed 3 times of 3, by about 160 ms.
