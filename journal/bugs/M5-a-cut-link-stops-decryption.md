# M5: with f members down, one cut link stopped every score

**Status:** fixed

**Found by:** an independent test of faulty members.

## How it showed
Submissions were saved and sealed, and stayed at "decrypting" for as long as the cut lasted.

## Cause
Consensus passes votes on. Shares, coins, signatures on checkpoints and polls went only from their author.

## Fix
The mesh forwards signed copies of all gossip round a cut, over any number of hops: see [the decision](../2027-01-09-gossip-round-a-cut.md).
A forwarded clock reading counts only as a lower bound ([F270](F270-a-restart-at-a-cut-link.md)), and models and reports are still fetched from a neighbour that holds them.

## Cost
Nothing is forwarded while all links work. During a cut, the members at its ends sign each message and send it twice to each peer. A liar can feign a cut, within [the bounds](../../internal/BOUNDS.md).
Members of version 2 forward nothing.

## Tests
`mesh.TestGossipArrivesOnceWhereverLinksLead`, `mesh.TestACarrierCanNeitherChangeNorReplayACopy` and `mesh.TestOneAuthorsCopiesCrowdNothingElseOut`.
