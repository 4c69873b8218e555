# L11: a recalled lock stopped a ledger that needed that member

**Status:** open. If f members are away and one more loses its disk in the middle of a round, the ledger can, rarely, wait until one of the absent members is back; nothing is lost.

## How it showed

One member alone precommitted a block, and lost its disk. With f others down, no block was ever decided.

## Cause

Its peers reminded it of its lock, so it voted for no other block. But it no longer had that one, and the others had seen no quorum for it, so nobody proposed it again.

## Fix

The members who prevoted for the block still have it. Once more than f rounds have failed, a member proposes at every other turn a block that it
prevoted for and that anyone has precommitted (`consensus/again.go`). The locked member sends its precommit again whenever it rejects another block.

## Tests

`TestARecalledLockDoesNotStopALedgerThatNeedsTheMember` failed without the fix. The fix at first cast the precommit as a peer had recalled it, and
that peer could change its index, or add an extension too large to log: `TestARecalledLockIsCastAgainWithNothingThatAPeerAdded`.

## Cost

After f failed rounds, a liar's precommit can waste every other round at that height. No message or format has changed.

## What was tried and failed

Letting the lock end on a quorum of prevotes for no block is not safe, since a member with a recalled lock prevotes for none itself.
Proposing such a block from the first failed round would let one liar spoil every honest turn.

One case needs the absent member back, and no rule can be safe without it: another honest member is locked on a different block from an
earlier round, and only the lost disk held the absent member's prevote. To each of the two locked members that looks just like a history in
which one member lies and the absent one has decided the block that it is locked on. It is one fault more than f.

## Attempts to break the fix

A hostile reading found a neighbouring case, [L57](L57-lock-behind-an-earlier-block.md), which is fixed.

It also reopened this bug for the case above. That is one fault more than f, but so was the first case, and the documents say that scoring goes on while a quorum is up.
`TestARecalledLockAndAnEarlierOneDoNotStopALedgerThatNeedsBoth` shows it, and is marked. No rule over the present messages can mend it. It would take a member
that precommits a block only once others have stored the prevotes for it, which is one more round trip for each block. That was not tried.

A later look, by reading, found one rule that would end this case with no new round trip: the recalled lock ends once enough peers to make a quorum with this member have precommitted something else in every round up to the lock's.
It is safe only with fewer than f liars, since f of them could sign both ways, and so talk a member out of a lock on a decided block. That would trade a wait for a fork, and weaken the promise that a lock is kept, so it was not made.
The skip rounds of [L62](L62-witness-away.md) do not help, since they keep every lock. The marked test still fails with them.
