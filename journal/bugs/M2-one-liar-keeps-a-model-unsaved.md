# M2: one lying member kept a team's large model from being saved

**Status:** fixed

**Found by:** an independent test of faulty members.

## How it showed
A liar relayed a submission, and answered its peers' pulls with zeros at 160 KiB a second. They told the team that they were still fetching the model, until `submit` gave up.

## Cause
A pull on one member's word counted as promising while unchecked bytes came.

## Fix
A member turns a team's upload away only if more than f members hold the model, or its hash has been checked here. The rule on rates is gone.

## Cost
If its first member takes longer to pass a model on than the client allows, the team now sends it to a second.

## Tests
`tallies.TestALiarsRelaysHoldUpNoOtherLargeModel`, whose liar now sends junk fast.
It replaces `TestATeamIsAskedForItsModelSoonAfterItsOnlyHolderFails`, which required the team to be turned away while such bytes came, and to be asked 6 s after they stopped. It is now asked at once.
