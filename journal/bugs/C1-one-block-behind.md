# C1: a member that was one block behind could stay there, and stop a ledger that needed it

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed

`TestTwinsAreExposedAndChangeNoScore` hung in CI, and in 11 of 20 runs with member-3 started 3 s late. One liar could also leave a slow member
a block behind for good.

## Cause

A gap of one or two blocks was left to CometBFT's gossip, which can fail for good in two ways. A member that waits for a decided block forgets
the decision when it sees a quorum's prevotes in a later round. And a member that proposed in a round that was decided already pushed the parts
of its own block, which its peers then counted as parts of the decided one.

## Fix

A member fetches blocks whenever a peer says that it is ahead and none has come for a second. It no longer pushes parts that its own consensus
does not take.

## Tests

`TestAMemberThatSkipsARoundAfterADecisionCatchesUp` and `TestATwinThatFallsBehindCatchesUp` failed without the fix. The test of twins is unchanged.
With this fix and that of L35 it passed 20 of 20 runs, and 20 of 20 with member-3 started 3 s late.

Tests that changed: the first waits for the answers to its claims of a quorum, where it slept for 200 ms.

## Cost

A liar can cause one round of small calls a second.

## What was tried and failed

With fetching alone the test of twins hung once more, for another reason: see [L35](L35-double-votes-unseen.md).

## Attempts to break the fix

A hostile reading tried a liar that claims to be ahead and never answers a call for blocks. That delays the next fetch by up to 10 s each time, and no longer,
so it was left. Nothing was run for this. The changed test is as strict.
