# L130: a survivor that had heard the votes for a lost block stopped a restored ledger for good

**Status:** fixed in pass 2

**Found by:** an attempt to break the fixes of L101 and X70.

## How it showed
In an attack on the fixes of [L101](L101-lock-that-only-a-liar-heard.md) and [X70](X70-a-skipped-round-loses-the-block.md), on real nodes of four, with nobody lying. Three vote for a block and lose their disks.
The fourth has had their votes and not yet the block. They are restored as the guide says, all four are up, and no block follows. By reading, neither a restart nor any other step of the guide would help, since the survivor's log holds the votes.

## Cause
A member that starts takes the lock of any proof that a peer shows, and of its own precommit if a peer recalls that. Neither needs the block. So they all prevoted for a block that nobody could propose, and for no other.

## Fix
A member that is locked on a block which it lacks asks every other voter once a second, and gives up that lock if all of them lack the block at that height (`consensus/lost.go`).
The first proof for a block has more than f honest members who held it, and each keeps it through restarts until the height is decided. So liars cannot end a lock in this way unless all of those have lost their disks.
What is left is [L133](L133-a-lost-block-and-an-absent-voter.md).

## Tests
`consensus.TestASurvivorThatHeardVotesForALostBlockBringsTheLedgerBack` was seen to fail before the fix, with no block in three minutes: for a quorum's prevotes, for two precommits and for a quorum's precommits. It has since gained the call that a member makes each second.
`e2e.TestARestoreGoesOnThoughTheSurvivorHeardVotesForABlockThatIsLost` was seen to fail without the fix. `consensus.TestALockStaysUnlessEveryVoterLacksItsBlock` uses what the fix added.

Tests that changed: the nodes in the tests of package `consensus` listen on loopback hosts of their own. One had found its port taken by a connection, between choosing it and listening. No assertion changed.

## Cost
`LastVotes` has one more field, with a hash for each block that the member holds at its height. If the lost block had been decided, the ledger now goes on without it, as it did when the survivor had heard nothing.
Whoever saw that block refuses the new history.

## What was tried and failed
Nothing. Taking a lock only from a witness that holds the block was not tried: by reading, it would widen the fork of [L102](L102-liars-and-an-absent-witness.md).

## Attempts to break the fix
Only by its author so far. Real nodes of four and five ran 48 random trials. In 16, one member got no part of any block, and the rest lost their disks at a random moment: all went on, and ten locks were given up.
In 32, links lost votes and parts, a liar ran twice and always said that it lacked the block, closes came and went, and honest members restarted or lost a disk, most often while locked.
No lock was given up in those, no height had two blocks, no honest member was seen to vote twice, and every ledger went on once the liar fell silent.

A hostile reading then found three bugs, and ran each on real nodes. An answer could be stale, which forked the ledger with nobody lying ([L140](L140-a-block-that-came-after-the-votes.md)).
One halt was left ([L141](L141-a-block-that-a-silent-survivor-refused.md)). Both are fixed. A liar can keep the block back and show it later, which is open: [L142](L142-a-lost-block-that-comes-back.md).
All three take the disks of every honest member that had prevoted for the block. With one of those kept, the reading found no way to end the lock: not by a replay of its log, a late block, an answer from
another height or from before the lock, nor at a handover, where the voters of that height are asked. Answers come over a link that names the peer, so none can be replayed, and pruning takes only decided heights.
Repeating its test then showed a second halt, which is fixed: [L143](L143-late-precommits-for-a-lost-block.md).

Its test still failed now and then, for a reason of its own: [L153](L153-a-test-whose-nodes-fetch-no-block.md).
