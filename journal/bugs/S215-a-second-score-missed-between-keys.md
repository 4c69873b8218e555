# S215: a team missed its second score between two keys

**Status:** fixed in pass 4

**Found by:** an independent attempt to break the fix of S213, on real nodes.

## How it showed
A team's score covered 5 of 10 hospitals, and was queued. The team renounced its key, the absent hospital came back, and the members then gave the team a new key.
The score stayed ranked apart, against promise 114. Since [S213](S213-a-new-key-paid-twice.md), the same model was refused too.

## Cause
A submission left the queue for good if its team was revoked when its turn came.

## Fix
The team's record keeps the numbers of such submissions, and a new key queues them again. The repeat is still refused, and the submission that the refusal names gets its second score.

## Tests
`ledger.TestATeamThatIsBackUnderANewKeyHasItsScoresMadeAgain`, seen to fail without the fix. The first case was run again on real nodes: the score was made again over all ten, and the audit passed.

## Cost
The rules change, and `Team` has one more field. It holds at most 4,096 numbers, which is over 200 days of a team's quota. Any beyond those stay ranked apart.

## What was tried and failed
To take the repeat instead was weighed, and not built. It would cost the team quota, count one model twice, and leave the first score apart.

## Attempts to break the fix
By running: nothing is scored again while the team is revoked, two challenges each get their own submissions back, and a further key begins no third score.

An independent attempt on real nodes gave the new key after a close, a final and the replacement of a member, with noise and with proofs, and then killed all members and changed the key twice more. Each score was made again once, and every receipt and the audit passed.
A new key also begins second scores in a withdrawn challenge. If a hospital has taken that out of its settings, they wait until it is put back. The first scores stood meanwhile, another challenge was scored as usual, and the ledger came to rest.
