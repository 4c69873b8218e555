# L110: a member that lost its disk during a replacement could vote twice, with nobody lying

**Status:** fixed in pass 2

**Found by:** a reading of L102.

## How it showed
A reading of [L102](L102-liars-and-an-absent-witness.md) foresaw it, and a test with a real signer showed it. Of four members, one decides the block after a handover with a second and with the one that leaves,
and votes for the next. It loses its disk, and the second is slow. It starts on the answers of the third and of the newcomer, who have heard nothing, and signs another prevote in the same round.

## Cause
A start waited for a quorum of the newest roster. But the members before it decide one more block, and the newcomer's answer stood in for that of the member that leaves.

## Fix
Until it knows that the former members have decided their last block, a member that starts also waits for a quorum of those (`recovery/witness.go`). It knows that from its own ledger, or from any block that a peer proves.
It can call the member that leaves even from an empty disk, and that one's votes count towards the rounds in doubt. The ledger needs that quorum for that block in any case.

## Tests
`recovery.TestAStartDuringAReplacementHearsTheMembersWhoStillVote` was seen to fail without the fix, on a copy and on an empty disk. New with the fix: `TestAStartAfterAReplacementDoesNotWaitForTheMemberThatLeft`,
and `e2e.TestAMemberOnAnEmptyDiskHearsTheLeaverWhileThatStillVotes` on real nodes. The double vote itself was not run on real nodes.

Tests that changed: the stand-in `membertest.Peers` now gives only the peers on the roster that it is asked for, as the mesh does.

## Cost
A start at the blocks of a replacement asks its peers twice.

## What was tried and failed
Nothing.

## Attempts to break the fix
The test on real nodes found [L113](L113-handover-known-too-early.md).

A second attack asked whether a start can wait for good for former voters who are gone. One block from after their last ends the wait, on a member's own disk and on an empty one, which was run.
If nobody has such a block, the ledger needs their quorum too. It found one wait without end, where only the newcomer gets that block, and late: [L121](L121-newcomer-not-asked-again.md).
It also checked `membertest.Peers` against its earlier text. It now leaves out the peers that the mesh leaves out, and no assertion changed.

A third reading, of starts at each block around a handover, found nothing more. It ran no attack.
