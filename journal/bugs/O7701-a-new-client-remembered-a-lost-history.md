# O7701: a new client remembered a history that a recovery had given up

**Status:** fixed

**Found by:** the outside check (*signed-loss-after-a-false-start*, seed 5371809).

## How it showed
After a recovery `--without m1`, m1 ran on, cut off from the members but not from clients. Three of four teams with no earlier state ran `submit` and were told "fork".
They got the same from every command until they deleted their state, which held m1's last checkpoint.

## Cause
A client that had seen nothing remembered the first checkpoint that any one member proved. Since 392ca3cc a submission's first reads wait for no poll, so an honest survivor could give it.
A liar could do so in version 3 too.

Those reads could also break promise 16. If the lost history had used up the team's quota, a refusal was given without making the submission void.
And for a sealed final it could give a sequence number that was yet to come, which the client's own skip then made the next.

## Fix
A client remembers its first checkpoint only once it has caught up: by a quorum's confirmation, or on the word of f+1 members. That is the rule for every client whose last checkpoint is from an earlier run.
Making only the new reads note nothing would have left the liar, a wait's stream and the probe of a member.
A refusal leaves a submission unvoided only if the present ledger shows the quota used up too. The number for a sealed final comes from a confirmed read.

## Cost
A submission to a sealed final, and a refusal for quota, each wait for one more poll. So does a new hospital's first duty. A new client that can reach only one member takes 2 s longer for a receipt, and remembers nothing of it, as any other client did already.

## What remains
A challenge's terms may still come from the lost history. They differ only if another challenge has since been admitted under the same name. No test covers that.

## Tests
`client.TestANewClientRemembersNothingOfAHistoryThatWasGivenUp` and `client.TestAHistoryThatWasGivenUpLetsNoRefusedSubmissionCount` failed before the fix. The second also fails, in both its cases, with only the checkpoint fixed.
`client.TestTimeThatStandsStillHidesNoFork` and `duties.TestFollowerTakesOnlyNewerProvedDuties` relied on the fault to give their clients a first checkpoint. They now set one directly, and assert the same.
