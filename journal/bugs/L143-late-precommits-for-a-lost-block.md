# L143: late precommits for a lost block stopped a restored ledger for good

**Status:** fixed in pass 2

**Found by:** a run of an existing test.

## How it showed
The test of [L130](L130-a-lock-on-a-lost-block.md) failed once in its case "a quorum's precommits", when it was repeated on two busy cores. With the code of that fix alone, the same script stopped in 3 runs of 40.
Every lock had ended, and three of four members waited in round 7 for the block that was lost.

## Cause
A member that counts a quorum's precommits waits for their block, with no timeout, and leaves that step only for a later round that a quorum has reached. If the precommits came while the restored members were still silent,
their skip took them on. If they came after it, nobody asked for another, nor joined one.

## Fix
A member that has waited in that step for as long as for any stuck round casts its vote to skip (`skipWhenStuck`). In a skip round that has had its quorum, it casts the vote of the next.
That vote binds nobody and ends no lock. A block that some member holds is still decided, or fetched from whoever has decided it.

## Tests
`consensus.TestLatePrecommitsForALostBlockStopNobody` was seen to fail without the fix in both cases, with no block in three minutes. With the fix, the script above went on in 120 runs of 120. The test of L130 is unchanged.

## Cost
A member that waits over a second for a decided block signs and sends one vote more.

## What was tried and failed
Nothing.

## Attempts to break the fix
Only by its author so far, by reading. While their disks last, the honest members of that quorum hold the block and do not wait for it, so those who do cannot skip a round alone.
A vote for the next skip round is cast only after a quorum has been heard in the present one, which is what a member that starts relies on to bound its rounds in doubt.

A hostile reading then found that the same wait let one liar stop the ledger with no disk lost, which this fix also ends ([L151](L151-a-block-withheld-from-one-member.md)). It found one such stop left, which is fixed: [L152](L152-a-wait-in-a-skip-round.md).
The vote has the same bytes each time, so it conflicts with none. A member that leaves the wait fetches the block once any peer has decided it, in whatever step it is.

Real nodes of four, five and seven ran 24 random trials with `-race`, of 90 or 150 s. Parts of blocks were kept from changing members, and f members sent to only some, said that they lacked every block, and at last fell silent.
In 16, their precommits reached only the members that lacked the block. Members were seen to cast this vote 282 times, and to leave the wait with no block 128 times. Just after the vote, 141 were restarted, 50 of them on empty disks.
No height had two blocks, no member signed two votes in one place, and none passed round 22. Every ledger then had three more blocks at every honest member within 21 s. Nobody signed falsely in these trials.
