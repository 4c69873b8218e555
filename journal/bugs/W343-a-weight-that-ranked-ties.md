# W343: more weight for trees ranked records that a vote ties, and an AUROC was 0.01 off

**Status:** fixed in pass 3

**Found by:** an attempt to break the fixes of W222, W243 and W291.

## How it showed
The fix of [W291](W291-a-soft-vote-of-two.md) brought it. A soft vote of two trees and a regression by stochastic gradient descent was fitted on the public sample of flchain, whose features were not scaled.
With default terms and exact counts its AUROC was published as 0.750, and the library's was 0.760. Without that fix the gap was 0.0004.

## Cause
That regression's risks are exactly 0 and 1, so its vote ties with a tree's. More weight put the trees' above. No class changed, no risk moved far, and the trees knew the sample by heart, so no check saw it.

## Fix
The package asks the library for the risks with and without that weight, on the sample and on its values in other combinations. It stops the model if over 0.2% of the pairs would lose a tie, and says what to change.

## Tests
`test_a_vote_with_a_very_steep_curve_is_stopped_or_right`, in `python/tests/test_tables.py`, was seen to fail without the fix where proofs are required.

## Cost
Of six votes with such a member, five are now stopped. Before W291's fix all six were scored, two of them wrongly ([W344](W344-a-heap-in-the-next-bin.md)).

## What was tried and failed
Nothing. Leaving out the weight for such a vote would score it, but then `to_onnx`, which has no sample, would not give the file that is sent.

## Attempts to break the fix
Its author's. The sixth of those votes, and three with an ordinary regression, were published within their limits.

A hostile reading found that the check stopped five votes on flchain and the Rotterdam table whose figures had been within their limits. [W291](W291-a-soft-vote-of-two.md)'s fix was undone, and this check with it.
The test is now `test_a_vote_with_a_very_steep_curve_is_scored_as_it_predicts`. It is stricter: it no longer accepts a refusal.
