# L62: a member that lost its disk votes twice, if whoever heard its last vote is away

**Status:** fixed in pass 1

**Found by:** the outside check.

## How it showed
The outside check's *mayhem-of-4*, with seed 346713, broke D18. Nothing was lost or miscounted, and the ledger did not fork.

## Cause
A member on an empty disk asks its peers for its last votes, and goes on once a quorum has answered. The fix of [L10](L10-all-restart-together.md) covers only peers that answer.

## Fix
A member cannot tell that its disk is current, and a peer may be away or hold a vote back. So after every start it signs nothing in the rounds that it can have reached (`consensus/skip.go`).
- It can have reached a round only on a quorum's votes in the one before, and one of the peers that answer is in every quorum. Each answer now has the latest vote that the peer has heard from every member.
  One vote for a wild round counts only as far as f+1 members bear it out. The first round of the next height is in doubt too, if a peer has precommitted a block.
- The others usually decide that block without it. If they need it, they skip those rounds. Every seventh round (eleventh or thirteenth, if seven divides the number of members) is a skip round,
  in which an honest member signs only one fixed precommit for no block. That conflicts with nothing, and so may be cast early, on any disk. A quorum of them takes consensus past that round, with every lock intact.
- The member in doubt casts that vote once the ledger has work. The others join it only if their round has been stuck for a second, which grows with each skip of a round that was tried.

## Tests
`e2e.TestAMemberThatLostItsDiskSignsNothingTwiceWhileItsOnlyWitnessIsAway` failed in four runs of four without the fix, and only its mark is gone. New with the fix:
`TestAStartIsSilentInTheFirstRoundsWhateverItsPeersRecall`, `TestAStartIsSilentInEveryRoundThatItCanHaveReached`, `TestASkipRoundHasOneVoteWhichBindsNobody`,
`TestALedgerThatNeedsAMemberInDoubtSkipsItsRounds`, `TestARestartKeepsALockThatWasTakenAfterManySkips` and `TestSkipRoundsLeaveEachProposerBothKindsOfTurn`.

The outside check was run once after the fix, with seed 346713: *mayhem-of-4*, *lost-disks*, *most-disks-lost* and *most-disks-old* held, with no lie on record and stalls of at most 5, 6, 2 and 1 s.
The first two had also held on the first version below. No consortium of more than 22 members was run.

Tests that changed: the helper `prevote` in package `recovery` asks for a vote in round 7, and no longer in round 0, where every start is now silent. Its callers test which heights may be signed, and assert what they did.

## Cost
The first block of a consortium, and the first after a start that the ledger needs, is decided in round 7 or later. A second block may too. With just a quorum up, the first block after one restart came
0.4, 0.6, 2 and 6 s later than without the silence, among 1, 4, 12 and 22 members. After all had restarted it came 0.4, 1.8, 0 and 3.6 s later. Those are single runs on busy cores, before the fix of [L80](L80-skips-lengthen-waits.md).
A member that has started is silent for one or two blocks. A height that fails six rounds loses the seventh. A liar can make an idle ledger decide an empty block about every second, and where
one step takes over a second it can make the first few tries at each block fail. `LastVotes` has one more field.

## What was tried and failed
To be silent until the height is decided stops a ledger that needs the member. To join at a later round is not enough, since no round ends without a quorum's votes in it.
A first version ended the doubt once every peer had answered. A liar could then hold back a vote that was cast after a backup at the same height.

## Attempts to break the fix
Repeated restarts at one height lengthened each stall without bound: [L80](L80-skips-lengthen-waits.md). Real nodes then ran with just a quorum of honest members, of 4 and of 12, while f liars voted to skip at every
chance and in wild rounds. No height passed round 2, and a restart among them cost 3 s. No run had two blocks at one height. The helper `prevote` is as strict as it was: in round 0 its refusals would now prove nothing.

A reading found no way for a skip to cost a lock. The outside check's *replace-of-4* held, but no run aimed a lost disk at the very blocks of a handover. The silence rests on an honest peer that answers and was in the member's quorum. That holds with liars or with absent peers, f in all.
With f liars and an absent witness besides, the others see just what they would see had nothing been signed, so no rule that goes on with a quorum can tell.

In pass 2 that case was run, and forks the ledger: [L102](L102-liars-and-an-absent-witness.md). Attacks with one liar and one lost disk found two more forks, [L100](L100-prevote-for-no-block.md) and [L101](L101-lock-that-only-a-liar-heard.md),
and a stop, [L103](L103-vote-at-the-next-height.md). A skip cannot cost a lock, but it could keep one too long: [L104](L104-lock-outlasts-a-skip.md).
