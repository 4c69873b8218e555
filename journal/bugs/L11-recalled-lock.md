# L11: a recalled lock stopped a ledger that needed that member

**Status:** fixed in version 2

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it was closed
By [explicit recovery](../2027-01-08-explicit-recovery.md). No lock is recalled. f silent members and a lost disk are more than f faults: the ledger waits, says for whom, and operators can recover it without them.
Tests: `e2e.TestALockThatALiarPassesOnWithoutItsProofDoesNotStopTheLedger`. The sections below are about version 1.

## How it showed

One member alone precommitted a block, and lost its disk. With f others down, no block was ever decided.

## Cause

Its peers reminded it of its lock, so it voted for no other block. But it no longer had that one, and the others had seen no quorum for it, so nobody proposed it again.

## Fix

The members who prevoted for the block still have it. Once more than f rounds have failed, a member proposes at every other turn a block that it
prevoted for and that anyone has precommitted (`consensus/again.go`). The locked member sends its precommit again whenever it rejects another block.

That left one case, which pass 2 fixed unless a member lies: another member is locked on a different block from an earlier round, and only the lost disk held the prevotes that end that lock.
Now a precommit for a block follows its quorum of prevotes on each link, so whoever can recall the lock also holds its proof (`consensus/lockproof.go`). That needs no further round trip.
While rounds fail, each member gives its latest proof to its peers, and proposes that proof's block if it has it. No lock ends on less than it did.

## Tests

`TestARecalledLockDoesNotStopALedgerThatNeedsTheMember` failed without the fix. The fix at first cast the precommit as a peer had recalled it, and
that peer could change its index, or add an extension too large to log: `TestARecalledLockIsCastAgainWithNothingThatAPeerAdded`.

`TestALockIsRecalledWithThePrevotesThatEndAnEarlierOne` has the last case with three real nodes, and gives the witness just what the real member had sent up to its precommit. It was seen to fail before the fix,
with no block in three minutes, and again with only the sending of the proof taken out.

Tests that changed: `TestARecalledLockAndAnEarlierOneDoNotStopALedgerThatNeedsBoth` lost its mark, and its script changed. It spoke for an honest member, and sent a precommit without the absent member's prevote, which an honest member no longer does.
**With that script it still fails,** since a lock that comes with no proof is kept. It now sends that prevote first, and only once the round is over, so that CometBFT's own gossip does not help. In this form it was seen to fail without the fix. Its limit and its assertion are the same.

## Cost

After f failed rounds, a liar's precommit can waste every other round at that height. No message or format has changed.

A block that is decided in round 0 costs nothing more. In a later round, each member sends a quorum of prevotes once on each link: 9 more votes among 12 members, and 67 among 100.
It does so again for each further round that fails after a proof.

## What was tried and failed

Letting the lock end on a quorum of prevotes for no block was not safe, since a member with a recalled lock prevoted for none itself. That hid a fork: [L100](L100-prevote-for-no-block.md).
Proposing such a block from the first failed round would let one liar spoil every honest turn.

With the messages of pass 1, one case needed the absent member back, and no rule could be safe without it: another honest member is locked on a different block from an
earlier round, and only the lost disk held the absent member's prevote. To each of the two locked members that looks just like a history in
which one member lies and the absent one has decided the block that it is locked on. It is one fault more than f.

## Attempts to break the fix

A hostile reading found a neighbouring case, [L57](L57-lock-behind-an-earlier-block.md), which is fixed.

It also reopened this bug for the case above. That is one fault more than f, but so was the first case, and the documents say that scoring goes on while a quorum is up.
`TestARecalledLockAndAnEarlierOneDoNotStopALedgerThatNeedsBoth` showed it. No rule over the messages of that time could mend it.

A later look, by reading, found one rule that would end this case with no new round trip: the recalled lock ends once enough peers to make a quorum with this member have precommitted something else in every round up to the lock's.
It is safe only with fewer than f liars, since f of them could sign both ways, and so talk a member out of a lock on a decided block. That would trade a wait for a fork, and weaken the promise that a lock is kept, so it was not made.
The skip rounds of [L62](L62-witness-away.md) do not help, since they keep every lock.

A second attack in pass 2 checked the replaced script. It is true of honest members: a proof goes ahead of the precommit on a link that was dialled again, and by gossip through a third member
(`TestWhoeverHearsAPrecommitHoldsItsProof`). It found two ways in which the witness still dropped that proof, which are fixed: [L111](L111-proof-that-does-not-count.md).
By reading, two brief chances remain: a peer comes to the height just between a proof and its precommit, or a witness loses power after it has recalled a lock that it has not yet synced.

**But the old script is also just what one liar can do,** and all three honest members then wait for good, which its silence alone could not bring about. So the old script is back, unchanged and marked,
as `TestALockThatALiarPassesOnWithoutItsProofDoesNotStopTheLedger`, and was seen to fail. [L112](L112-lock-without-its-proof.md) ends that case for every size but 3f+1, and so for twelve members.
Among 3f+1 the same rule would widen the fork of [L102](L102-liars-and-an-absent-witness.md) to where an honest peer recalls the precommit alone. A fork is worse than a stop, so it is not used there.

A third attack found that recalled locks stop a ledger for good if every disk that held their block is lost: [L130](L130-a-lock-on-a-lost-block.md).

A second reading in pass 3 tried both remedies again, by argument alone, and neither is safe. If the member with the earlier lock gave way to the recalled precommit, one liar could sign such a precommit, and fork the ledger with no disk lost.
The rule of L112 among 3f+1 would not lower the number of faults that L102 takes, since a liar that passes on a precommit alone could as well keep it back. But an honest peer can also hold one alone, in the first of the two brief chances above.
Nothing tells that from the liar's doing, so some histories that wait today would fork. A rule would have to close that chance first.
