# F3901: a late block voided a plan that a quorum had signed, and nobody signed again

**Status:** fixed

**Found by:** one failure of `TestAHospitalCanJoinANewChallengeAfterADisaster`, in which a hospital had not stopped after 60 s.

## How it showed
`member recover` said that the members would now start by themselves, and they stayed stopped. No hospital is then told of a fork. The logs of that failure were not kept, and 42 more runs of its first half passed.
With members that were backed up amid entries, and signed for at once, 3 of 73 recoveries stayed stopped, and in one more a signature was refused. Each time the plan's base had moved on by a block, and signing again helped.

## Cause
Votes that lie in backups can decide one more block just after the start. That voids a plan, which is right, since the plan would give the block up. The lab's own operators sign again, and the scripts' did not. The command did not mention it.

## Fix
The command says so. The scripts sign again, within their old limits, and only if the base has moved on in the same generation. A failure now shows the nodes' logs.

## Tests
No test forces such a block. With the fix, 65 of 65 such recoveries went on, of which one signed again.
