# X40: a motion that came too late ran until its timeout, and blamed the members

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W4.

## How it showed
With no liar. `member revoke` of a key that had renounced itself, and `member set-aside` of a submission that was set aside on other grounds, ended after a minute
with "no member gave a proved answer". With `--timeout 0` they never ended.

## Cause
The ledger refuses those as replays. The client took every replay for its own entry, and sent it again until a read showed the approval.

## Fix
If the members call an unchanged entry a replay three times, and no read shows its effect, that refusal is the answer. The entry that is being sent is also a copy now,
since a late call could sign it while the next try changed it.

## Tests
`client.TestAMotionThatComesTooLateIsRefusedAtOnce` was seen to fail without the fix. `institutions.txtar` has the command.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only. It takes f+1 members to refuse, so no liar can end a command. An entry whose turn was brought up to date is not counted, and nor is one that expired.
