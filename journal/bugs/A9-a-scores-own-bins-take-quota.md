# A9: the same model, with its own score's bins, counted twice

**Status:** fixed

**Found by:** an independent test of the Python package, on real nodes.

## How it showed
In a challenge with `final_bins`, a model that was sent again with `bins=score.bins` took quota, and became the team's entry with bins for the final that were not fitted.

## Cause
A score shows only the leaderboard's bins. Those for the final were then made by resizing, which gave another id.

## Fix
If the final's bins are only the leaderboard's resized, the client first looks among the team's submissions for the same file with the same bins on the leaderboard, and returns that. It so finds those from before an upgrade or a new key too, which an index in the ledger would not. Other bins for the final are still new work.

## Cost
Only such a submission pays: one read for each of the team's earlier ones.

## Tests
`client.TestAModelWithItsScoresOwnBinsCountsOnce`.
