# W340: more weight for trees broke the ties that a vote really has

**Status:** fixed in pass 3

**Found by:** a hostile reading of the fix of W291.

## How it showed
The fix of [W291](W291-a-soft-vote-of-two.md) brought it. 17 soft votes were fitted on flchain and checked through a real client, with and without that fix. Five that had been taken were now stopped by the package's own check.
Four of them had been proved: a tree or a forest beside a search for a tree, beside a vote of trees, or beside stochastic gradient descent with the modified Huber loss.
The fifth, a tree beside a very steep regression, had been scored without a proof. Their files gave other results than the library on up to 403 of 1,500 records, and `force=True` or `to_onnx` would have handed those on.

## Cause
The fix took every member that it did not know as a tree for a curve, which never reaches 0 or 1. These members do, so the library's votes tie exactly, and it gives a tie to the first class.

## Fix
Trees get more weight only if some member that has weight is of a kind known to be a curve, and only where proofs are required. Searches and nested votes are judged by what is in them.

## Tests
`test_a_soft_vote_with_no_curve_keeps_its_ties`, for each of its three votes, and `test_a_soft_vote_that_needs_no_proof_keeps_its_ties` were seen to fail without the fix. Both are in `python/tests/test_tables.py`.

## Cost
In a challenge that also takes unproved models, an equal vote of a tree and a regression is often scored without a proof, as it was before W291's fix.

## What was tried and failed
Nothing. A regression that is steep enough to reach 0 and 1 is still taken for a curve where proofs are required. The one above was not provable before either, and the package's check stops it. Others led to [W343](W343-a-weight-that-ranked-ties.md).

## Attempts to break the fix
Its author's: 20 votes, under both kinds of challenge. Each that was taken without W291's fix is taken now, and proved if it was.

W291's fix has since been undone, and this one with it, so no vote's weights are changed. The tests stay, and pass.
