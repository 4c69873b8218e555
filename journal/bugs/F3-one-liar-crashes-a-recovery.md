# F3: after a recovery, one faulty member could crash all the others

**Status:** fixed.

**Found by:** an independent test of wrong clocks and lying members.

## How it showed
A member that the plan had left out sent each of the others a precommit for the base's height, with no valid signature. All three exited, and did so again at each start.

## Cause
A generation begins with no votes for the block before. Just after a start, CometBFT adds a precommit for that height to a set that is nil. At the founding the height is 0, which it refuses.

## Fix
The reactor drops every vote from before its generation's first height. It costs nothing.

## Tests
`consensus.TestNoVoteFromBeforeAGenerationReachesConsensus`.
