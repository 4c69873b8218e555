# L101: one liar and one lost disk could fork the ledger, if only the liar had heard the lock

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of L11.

## How it showed
As in [L100](L100-prevote-for-no-block.md), but the member's precommit had reached only the liar when its disk was lost. Every honest peer answered its start, and one was locked on that block.
The other two and the liar decided another.

## Cause
A member took back only the lock that a peer recalled from its own votes. The silence of [L62](L62-witness-away.md) keeps it from signing twice in a round, and not from leaving a lock in a later one.

## Fix
A block can be decided only if other honest members have precommitted it too, and each of those holds a quorum's prevotes for it, which is a *proof of lock*. Each peer now gives its latest proof to a member that starts.
The member checks it against the voters of that height, and takes that lock, whatever it had signed. It does the same with a proof that it hears later, from a round in doubt.

## Tests
`TestALiarAndALostDiskDoNotForkTheLedger`, in the case "only the liar heard the lock", was seen to fail before the fix. New with it: `TestOnlyATrueProofLocksAMemberThatStarts`, which fails without the check of a proof,
and `TestAProofThatOnlyALiarShowedDoesNotStopTheLedger`.

## Cost
`LastVotes` has one more field, of about 200 bytes for each member. After a restart in the middle of a height, a block that had a proof must be decided, which can take some rounds more until a member that has it proposes.

## What was tried and failed
A first version let a proposer choose a block whose only precommit was older than the latest proof. The last test above then took over 20 s, and now takes 5.

## Attempts to break the fix
First by its author. A liar that shows a true proof to one member alone, and falls silent, would stop the ledger unless that member passes the proof on and its block is proposed again; the test above fails without either.
Real nodes of 4 and of 7 members then ran for 200 s on lossy links, with f members away or each run twice as liars, while honest members lost their disks just as they locked.
In 304 such losses no height had two blocks, no honest member was seen to sign twice, and the longest stall was 14 s. With seed 346713, the outside check's *mayhem-of-4*, *lost-disks*, *most-disks-lost* and *most-disks-old* held,
with stalls of at most 3, 5, 2 and 2 s. The fix needs a holder of the proof to be heard in time. What is left is [L102](L102-liars-and-an-absent-witness.md).

A second reading followed what a liar can put in the new field: it is cut to one vote for each member, each vote has a bounded size, and nothing counts before every signature is checked. It found no crash and no store without a bound.
The proof that goes ahead of a precommit could be dropped, which was run: [L111](L111-proof-that-does-not-count.md).

A later attack found that a proof also locks members on a block that no disk holds any more: [L130](L130-a-lock-on-a-lost-block.md).
