# S213: the same model counted again under a team's new key

**Status:** fixed in pass 4

**Found by:** independent tests of the operator's tools and of the clients, on real nodes.

## How it showed
The members moved a team to a new key, and it sent the same file with the same bins again. That was a new submission, which took quota and the last of the team's scores with noise.
The same model is promised to count once.

## Cause
A submission's id covers the team's key.

## Fix
The ledger keeps a team's former keys. It refuses a submission that is saved under one of them, and gives that one's number. One that was set aside bars nothing, since a thief may have sent it.

## Tests
`ledger.TestATeamsNewKeyPaysForNoModelTwice`, seen to fail without the fix. The first case was run again on real nodes: the repeat was refused, and named the first submission.

## Cost
The rules change, and `Team` has one more field. Such a repeat gets a refusal, where one under the same key gets the score. Only the last 64 keys are kept, and each change takes f+1 members.

## What was tried and failed
To derive the id from the team's name was weighed, and not built. Clients and receipts derive it from the key that signed.

## Attempts to break the fix
By running: a key that is two changes old, a repeat that every member vouches for, and another team's copy of the model.
An independent attempt on real nodes was refused each repeat, also of a pending score, of a 9 MB model and under a key 64 changes old, and five races with a change of key each counted once.
But a score that leaves the queue for second scores between a team's `renounce` and its new key stays ranked apart, and sending that model again no longer cures it.
An independent attempt on real nodes found that it refused the only cure for a score that had missed its second one between two keys. That is [S215](S215-a-second-score-missed-between-keys.md).
